//go:build unix

package inbox

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
)

// restorableDatabase is one of an inbox's databases. The inbox is closed while one is restored.
type restorableDatabase struct {
	open   func() (kv.DB, error)
	backUp func() (restore func())
	wipe   func()
}

func restorableDisks(count int) (databases []restorableDatabase) {
	for range count {
		disk := vfs.NewCrashableMem()
		databases = append(databases, restorableDatabase{
			open: func() (kv.DB, error) { return onDisk(disk)() },
			backUp: func() func() {
				backup := disk.CrashClone(vfs.CrashCloneCfg{})
				return func() { disk = givenUp(backup) }
			},
			wipe: func() { disk = vfs.NewCrashableMem() },
		})
	}
	return databases
}

// databasesStory is a service, and an inbox whose databases are restored one by one or together.
type databasesStory struct {
	*rig
	databases []restorableDatabase
	made      int
	acted     map[MessageID]bool
	done      []Ref // all that the service has acted on, any of whose acknowledgements may come late
}

func newDatabasesStory(t *testing.T, databases ...restorableDatabase) *databasesStory {
	var opens []func() (kv.DB, error)
	for _, database := range databases {
		database.wipe()
		opens = append(opens, database.open)
	}
	return &databasesStory{rig: newRig(t, spreadOver(opens...), Config{}), databases: databases, acted: map[MessageID]bool{}}
}

// write saves some messages of a new stream in one of the databases.
func (s *databasesStory) write(database, count int) StreamID {
	state := s.newState()
	for store.DatabaseOf(state.ID(), len(s.databases)) != database {
		state = s.newState()
	}
	source := s.resume(state)
	for range count {
		s.made++
		check(s.send(source, fmt.Sprint(s.made)))
	}
	check(source.Close())
	return state.ID()
}

func (s *databasesStory) stopped(changes ...func()) {
	check(s.Close())
	for _, change := range changes {
		change()
	}
	s.passed.Add(int64(time.Minute))
	s.start()
}

// held goes by the streams, and so by no consumer.
func (s *databasesStory) held() (messages []Message) {
	for _, stream := range must(s.Streams(s.ctx, StreamID{}, 0)) {
		messages = append(messages, must(s.ReadStream(s.ctx, stream.ID, Ref{}, 0))...)
	}
	return messages
}

func (s *databasesStory) unread() []Message {
	return slices.DeleteFunc(s.held(), func(m Message) bool { return s.acted[m.ID] })
}

// act takes a step, and acts on its page.
func (s *databasesStory) act(step Step) []Message {
	before := s.unread()
	page := must(s.Next(s.ctx, "service", step))
	if after := s.unread(); len(after) != len(before) {
		s.t.Fatalf("an acknowledgement has deleted %d unread messages", len(before)-len(after))
	}
	for _, m := range page {
		s.acted[m.ID], s.done = true, append(s.done, m.Ref)
	}
	return page
}

// catchUp returns the texts that the service is given.
func (s *databasesStory) catchUp() (texts string) {
	s.t.Helper()
	for page := s.act(Step{Limit: 2}); len(page) > 0; page = s.act(Step{Ack: Refs(page), Limit: 2}) {
		for _, m := range page {
			texts += string(m.Body)
		}
	}
	if skipped := s.unread(); len(skipped) > 0 {
		s.t.Fatalf("the service has skipped message %s", skipped[0].Body)
	}
	return texts
}

func (s *databasesStory) wantGiven(want string) {
	s.t.Helper()
	if got := s.catchUp(); got != want {
		s.t.Fatalf("the service was given %q, want %q", got, want)
	}
}

// readAsAnother has another consumer read all.
func (s *databasesStory) readAsAnother() {
	for step := (Step{}); ; {
		if step.Ack = Refs(must(s.Next(s.ctx, "another", step))); len(step.Ack) == 0 {
			return
		}
	}
}

func (s *databasesStory) play(seed uint64, steps int) {
	random, count := rand.New(rand.NewPCG(seed, 29)), len(s.databases)
	backups := make([][]func(), count)
	for i, database := range s.databases {
		backups[i] = []func(){database.wipe}
	}
	for range steps {
		switch step, some := random.IntN(30), 1+random.IntN(1<<count-1); {
		case step < 9:
			s.write(random.IntN(count), 1+random.IntN(2))
		case step < 13: // old acknowledgements come late, and the service dies after its page
			late := slices.DeleteFunc(slices.Clone(s.done), func(Ref) bool { return random.IntN(2) == 0 })
			s.act(Step{Ack: late, Delete: step == 9, Shard: random.IntN(count + 1), Limit: 1 + random.IntN(3)})
		case step < 16:
			s.catchUp()
		case step < 17:
			must(s.Next(s.ctx, "service", Step{})) // a page that is lost
		case step < 18:
			s.readAsAnother()
		case step < 20:
			if unread := s.unread(); len(unread) > 0 {
				check(s.Delete(s.ctx, unread[random.IntN(len(unread))].Ref))
			}
		case step < 25:
			for i, database := range s.databases {
				backups[i] = append(backups[i], database.backUp())
			}
		default:
			var restores []func()
			for i := range s.databases {
				if restore := backups[i][random.IntN(len(backups[i]))]; some>>i&1 != 0 && step < 29 {
					restores = append(restores, restore)
				}
			}
			if s.wrongBy.Store(0); random.IntN(4) == 0 {
				s.wrongBy.Store(int64(time.Duration(random.Int64N(int64(4*time.Hour))) - 3*time.Hour))
			}
			s.stopped(restores...)
		}
	}
	s.catchUp()
	s.stopped()
	s.wantGiven("")
	check(s.Close())
}

// Any of the databases come back empty or from any backup, at times under a wrong clock.
func TestAServiceSkipsNothingWhicheverDatabasesAreRestored(t *testing.T) {
	for count := 1; count <= 3; count++ {
		for seed := range 2 * *restoreSeeds {
			t.Run(fmt.Sprint(count, " databases, seed ", seed), func(t *testing.T) {
				t.Parallel()
				newDatabasesStory(t, restorableDisks(count)...).play(seed, 80)
			})
		}
	}
}

// The service reads past a message while its database is an older copy. Then every database
// goes forward again, and another program reads before the service does.
func TestAMessageThatComesBackBehindTheServiceIsRead(t *testing.T) {
	t.Parallel()
	databases := restorableDisks(2)
	for restored := 1; restored <= 2; restored++ {
		s := newDatabasesStory(t, databases...)
		s.write(0, 1)
		s.wantGiven("1")
		older := databases[0].backUp()
		s.write(1, 1)
		s.write(0, 1)
		s.write(1, 1)
		newest := []func(){databases[0].backUp(), databases[1].backUp()}
		s.stopped(older)
		s.wantGiven("24")
		s.stopped(newest[:restored]...)
		s.readAsAnother()
		s.act(Step{Ack: s.done, Delete: true, Shard: 2})
		s.wantGiven("3")
		check(s.Close())
	}
}

func TestAMessageThatWasDeletedUnreadComesAfterARestore(t *testing.T) {
	database := restorableDisks(1)[0]
	s := newDatabasesStory(t, database)
	id := s.write(0, 1)
	s.wantGiven("1")
	hidden := must(s.ReadStream(s.ctx, s.write(0, 2), Ref{}, 0))[0]
	backup := database.backUp()
	check(s.Delete(s.ctx, hidden.Ref))
	s.readAsAnother()
	s.wantGiven("3")
	s.stopped(backup)
	s.readAsAnother()
	if page := s.act(Step{Ack: s.done, Delete: true}); len(page) != 1 || page[0].Ref != hidden.Ref || s.summary(id).Messages != 0 {
		t.Errorf("the service was given %v, and not only %v", page, hidden)
	}
}

// A restore gives a lost message's place to another.
func TestARefNamesNoOtherMessageAfterARestore(t *testing.T) {
	r := newRestorable(t)
	r.backUp()
	attach := func(name string) Message {
		r.restore()
		source := r.source()
		check(errors.Join(source.Attach(r.ctx, file(name, []byte(name), "")), source.Close()))
		return r.all()[0]
	}
	lost, private := attach("lost"), attach("private")
	if lost.Ref.Place() != private.Ref.Place() {
		t.Fatalf("the files are at %v and %v", lost.Ref, private.Ref)
	}
	remote := r.remote()
	for _, ref := range []Ref{lost.Ref, lost.Ref.Short()} {
		_, err := remote.OpenAttachment(r.ctx, ref)
		r.wantError(err, ErrNotFound)
		_, err = remote.Post(r.ctx, Outgoing{Stream: private.Stream, Key: "copy", File: &StoredFile{Name: "copy", Ref: ref}})
		r.wantError(err, ErrNotFound)
		r.wantError(remote.Delete(r.ctx, ref), ErrNotFound)
		if page := must(remote.Next(r.ctx, "service", Step{Ack: []Ref{ref}, Delete: true})); len(page) != 1 {
			t.Errorf("a stale ref has acknowledged another message")
		} else if page := must(remote.ReadStream(r.ctx, private.Stream, ref, 0)); len(page) != 1 {
			t.Errorf("a stale ref has passed another message")
		}
	}
	check(remote.Delete(r.ctx, private.Ref.Short()))
}

package inbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/pgtest"
)

// restorableDatabase is one of an inbox's databases. The inbox is closed while one is restored.
type restorableDatabase struct {
	open   func() (kv.DB, error)
	backUp func() (restore func())
	wipe   func()
}

// namedCopy can tell when it has been loaded from a backup, as PostgreSQL can.
type namedCopy struct {
	kv.DB
	name string
}

func (c namedCopy) CopyName(context.Context) (string, error) { return c.name, nil }

func restorableDisk() restorableDatabase {
	disk, loads := vfs.NewCrashableMem(), 0
	return restorableDatabase{
		open: func() (kv.DB, error) { return namedCopy{must(onDisk(disk)()), fmt.Sprint(loads)}, nil },
		backUp: func() func() {
			backup := disk.CrashClone(vfs.CrashCloneCfg{})
			return func() { disk, loads = backup.CrashClone(vfs.CrashCloneCfg{}), loads+1 }
		},
		wipe: func() { disk, loads = vfs.NewCrashableMem(), loads+1 },
	}
}

func restorableServer(t *testing.T) restorableDatabase {
	server := pgtest.Start(t)
	return restorableDatabase{
		open:   inPostgres(pgtest.URL("postgres", server) + alone),
		backUp: func() func() { return backUp(server) },
		wipe:   func() { server.SQL("drop table if exists lanternpost_data") },
	}
}

// databasesStory is a service, and an inbox whose databases are restored one by one or together.
type databasesStory struct {
	*rig
	name      string
	databases []restorableDatabase
	made      int
	place     Bookmark
	bare      bool // it keeps only place.After
	once      bool // it must be given nothing twice
	disturbed bool // before each step, another may read the log, or a page may be lost
	given     map[string]bool
}

func newDatabasesStory(t *testing.T, name string, bare bool, databases ...restorableDatabase) *databasesStory {
	var opens []func() (kv.DB, error)
	for _, database := range databases {
		database.wipe()
		opens = append(opens, database.open)
	}
	return &databasesStory{rig: newRig(t, spreadOver(opens...), Config{}), name: name, databases: databases, bare: bare, given: map[string]bool{}}
}

// write saves a message in one of the databases.
func (s *databasesStory) write(database int) {
	state := s.newState()
	for store.DatabaseOf(state.ID(), len(s.databases)) != database {
		state = s.newState()
	}
	s.made++
	source := s.resume(state)
	check(errors.Join(s.send(source, fmt.Sprint(s.made)), source.Close()))
}

func (s *databasesStory) stopped(changes ...func()) {
	check(s.Close())
	for _, change := range changes {
		change()
	}
	s.passed.Add(int64(time.Minute))
	s.start()
}

// held looks at the streams, so that it does not count as reading the log.
func (s *databasesStory) held() map[string]bool {
	texts := map[string]bool{}
	for _, stream := range must(s.Streams(s.ctx, StreamID{}, 0)) {
		for _, m := range must(s.ReadStream(s.ctx, stream.ID, 0, 0)) {
			texts[string(m.Body)] = true
		}
	}
	return texts
}

// readPage reports whether the service may have more to read.
func (s *databasesStory) readPage(limit int) (more bool) {
	if s.place.After == 0 && !s.bare {
		s.place.Restored = must(s.Status(s.ctx)).Restored
	}
	page, err := s.Read(s.ctx, s.place.After, limit)
	if lost, ok := errors.AsType[*LostError](err); ok {
		if s.place.After = lost.Resume; !s.bare {
			s.place.Rewind(lost)
		}
		return true
	}
	for _, m := range must(page, err) {
		text := string(m.Body)
		if isNew := s.place.Pass(m.Cursor); isNew == s.given[text] && !s.bare || s.once && s.given[text] {
			s.t.Fatalf("%s: the bookmark says of message %s that new is %v", s.name, text, isNew)
		}
		s.given[text] = true
	}
	return len(page) > 0
}

func (s *databasesStory) readAll() {
	for s.readPage(2) {
	}
	for text := range s.held() {
		if !s.given[text] {
			s.t.Fatalf("%s: the service has skipped message %s", s.name, text)
		}
	}
}

func (s *databasesStory) trim() {
	before := s.held()
	if err := s.Trim(s.ctx, s.place.After); !errors.As(err, new(*LostError)) {
		check(err)
	}
	after := s.held()
	for text := range before {
		if !after[text] && !s.given[text] {
			s.t.Fatalf("%s: a trim has deleted message %s unread", s.name, text)
		}
	}
}

func (s *databasesStory) play(seed uint64, steps int) {
	random := rand.New(rand.NewPCG(seed, 29))
	backups := make([][]func(), len(s.databases))
	for i, database := range s.databases {
		backups[i] = []func(){database.wipe}
	}
	others := rand.New(rand.NewPCG(seed, 41))
	for range steps {
		if s.disturbed && others.IntN(3) == 0 {
			s.all()
		} else if s.disturbed {
			_, _ = s.Read(s.ctx, s.place.After, 0)
		}
		switch step, some := random.IntN(24), 1+random.IntN(1<<len(s.databases)-1); {
		case step < 9:
			s.write(random.IntN(len(s.databases)))
		case step < 11:
			s.readPage(1 + random.IntN(3))
		case step < 14:
			s.readAll()
		case step < 15:
			s.trim()
		case step < 19:
			for i, database := range s.databases {
				backups[i] = append(backups[i], database.backUp())
			}
		default:
			var restores []func()
			for i := range s.databases {
				if restore := backups[i][random.IntN(len(backups[i]))]; some>>i&1 != 0 && step < 23 {
					restores = append(restores, restore)
				}
			}
			if s.wrongBy.Store(0); random.IntN(4) == 0 {
				s.wrongBy.Store(int64(time.Duration(random.Int64N(int64(4*time.Hour))) - 3*time.Hour))
			}
			s.stopped(restores...)
		}
	}
	s.readAll()
	check(s.Close())
}

// Any of the databases come back empty or from any backup, at times under a wrong clock.
func TestAServiceSkipsNothingWhicheverDatabasesAreRestored(t *testing.T) {
	for count := 1; count <= 3; count++ {
		for _, bare := range []bool{true, false} {
			t.Run(fmt.Sprint(count, " databases, bare cursor ", bare), func(t *testing.T) {
				t.Parallel()
				for seed := range *restoreSeeds {
					databases := []restorableDatabase{restorableDisk(), restorableDisk(), restorableDisk()}[:count]
					newDatabasesStory(t, fmt.Sprint("seed ", seed), bare, databases...).play(seed, 60)
				}
			})
		}
	}
}

// hideAndBringBack has the service read past a message while its database is an older copy. It reads nothing newer,
// so its cursor stays one that every database knows.
func (s *databasesStory) hideAndBringBack(everyDatabase bool) {
	s.write(1)
	s.readAll()
	older := s.databases[1].backUp()
	s.write(0)
	s.write(1)
	s.write(0)
	newest := []func(){s.databases[1].backUp()}
	if everyDatabase {
		newest = append(newest, s.databases[0].backUp())
	}
	s.stopped(older)
	s.readAll()
	s.stopped(newest...)
}

func TestAMessageThatComesBackBehindTheServiceIsRead(t *testing.T) {
	for name, two := range map[string]func(*testing.T) []restorableDatabase{
		"on disks": func(*testing.T) []restorableDatabase { return []restorableDatabase{restorableDisk(), restorableDisk()} },
		"on PostgreSQL": func(t *testing.T) []restorableDatabase {
			return []restorableDatabase{restorableServer(t), restorableServer(t)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			databases := two(t)
			for variant := range 4 {
				s := newDatabasesStory(t, fmt.Sprint("variant ", variant), variant&1 == 0, databases...)
				s.hideAndBringBack(variant&2 != 0)
				must(s.Read(s.ctx, must(s.Status(s.ctx)).Head, 0)) // the head is no cursor in doubt
				s.trim()
				s.readAll()
				s.stopped() // a restart is no restore
				must(s.Read(s.ctx, s.place.After, 0))
				check(s.Close())
			}
		})
	}
}

// A server that comes back from its own files cannot tell that it has.
func TestTheOtherDatabasesNoticeARestore(t *testing.T) {
	s := newDatabasesStory(t, "from its own files", true, restorableDisk(), fromOwnFiles(1)[0])
	s.hideAndBringBack(false)
	s.trim()
	s.readAll()
}

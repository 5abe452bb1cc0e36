package inbox

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/message"
)

var restoreSeeds = flag.Uint64("restore-seeds", 12, "how many sequences of restores to play")

// Backups, empty disks and restores of any earlier backup fall at random, and sources crash before they have stored their
// state. Each source gets the replies that it has not had, and is told of exactly what is gone. The service reads each message, under one ID.
func TestRestoresSkipNoReplyAndHideNoLoss(t *testing.T) {
	t.Parallel()
	for seed := range *restoreSeeds {
		r := newRestorable(t)
		playRestores(r.rig, seed, r.snapshot, func() {
			r.disk = vfs.NewCrashableMem()
			r.restart()
		})
		check(r.Close())
	}
}

// leastRecent is the fewest items that follow one which has left a recent list.
const leastRecent = message.MaxRecent - 32

// holding is what a store should hold of one stream.
type holding struct {
	known     bool
	replies   []string
	withdrawn map[string]bool
	messages  map[uint64]bool
	files     []string
}

func (h holding) clone() holding {
	return holding{h.known, slices.Clone(h.replies), maps.Clone(h.withdrawn), maps.Clone(h.messages), slices.Clone(h.files)}
}

// visitor is a source's app, with all that it has stored.
type visitor struct {
	keeper   *keeper // whose ledger goes with the state
	state    message.State
	items    int             // how many have entered its recent list
	had      map[string]int  // replies, with the count of items when each came
	toldLost map[uint64]bool // messages
	files    []string        // that it counts on
	warned   bool            // that replies may repeat
	unlisted bool            // its marks cover something that it does not count on
	restored bool            // since it last had a welcome
}

func (v *visitor) store(source *message.Stream, held *holding) {
	v.state, v.unlisted = stored(source), len(held.files) > len(v.files)
	for number := range held.messages {
		v.unlisted = v.unlisted || number > v.state.Saved.Number || v.toldLost[number]
	}
}

// restoreStory is one sequence of events.
type restoreStory struct {
	*rig
	seed     uint64
	random   *rand.Rand
	held     []holding
	visitors []visitor
	made     int
	refs     map[string]Ref       // of replies
	read     map[string]MessageID // by the service
}

func playRestores(r *rig, seed uint64, snapshot func() (restore func()), wipe func()) {
	const sources, steps = 3, 90
	s := &restoreStory{rig: r, seed: seed, random: rand.New(rand.NewPCG(seed, 23)), refs: map[string]Ref{}, read: map[string]MessageID{}}
	for range sources {
		s.held = append(s.held, holding{withdrawn: map[string]bool{}, messages: map[uint64]bool{}})
		s.visitors = append(s.visitors, visitor{state: r.newState(), had: map[string]int{}, toldLost: map[uint64]bool{}})
	}
	backups := []func(){s.withModel(wipe)}
	for range steps {
		r.passed.Add(int64(time.Minute))
		switch who, step := s.random.IntN(sources), s.random.IntN(20); {
		case step < 7:
			s.visit(who)
		case step < 12:
			s.answer(who)
		case step < 14:
			s.serve()
		case step < 16:
			backups = append(backups, s.withModel(snapshot()))
		case step < 19:
			backups[s.random.IntN(len(backups))]()
		default:
			r.restart()
		}
	}
	s.serve()
}

func (s *restoreStory) fail(format string, args ...any) {
	s.t.Helper()
	s.t.Fatalf("seed %d: %s", s.seed, fmt.Sprintf(format, args...))
}

func (s *restoreStory) fresh() string {
	s.made++
	return fmt.Sprint(s.made)
}

// withModel makes a restore bring back the model as it is now too.
func (s *restoreStory) withModel(restore func()) func() {
	var then []holding
	for _, held := range s.held {
		then = append(then, held.clone())
	}
	return func() {
		restore()
		for who := range then {
			s.held[who], s.visitors[who].restored = then[who].clone(), true
		}
	}
}

func (s *restoreStory) answer(who int) {
	held, id := &s.held[who], s.visitors[who].state.ID()
	if !held.known {
		return
	}
	var replies []Outgoing
	for range []int{1, 1, 3, 40}[s.random.IntN(4)] {
		held.replies = append(held.replies, s.fresh())
		replies = append(replies, Outgoing{Stream: id, Body: []byte(held.replies[len(held.replies)-1])})
	}
	for i, sent := range must(s.ReplyAll(s.ctx, replies)) {
		s.refs[string(replies[i].Body)] = sent.Ref
	}
	if i := s.random.IntN(4 * len(held.replies)); i < len(held.replies) {
		held.withdrawn[held.replies[i]] = true
		check(s.Withdraw(s.ctx, id, s.refs[held.replies[i]]))
	}
}

// serve reads on, and at times deletes what it has read.
func (s *restoreStory) serve() {
	step := Step{Delete: s.random.IntN(3) == 0}
	for more := true; more; more = len(step.Ack) > 0 {
		page := must(s.Next(s.ctx, "desk", step))
		for _, m := range page {
			if first, read := s.read[contentOf(m)]; read && first != m.ID {
				s.fail("%q has come under a second ID", contentOf(m))
			}
			s.read[contentOf(m)] = m.ID
		}
		step.Ack = Refs(page)
	}
	for _, m := range s.all() {
		if s.read[contentOf(m)] != m.ID {
			s.fail("the service has skipped %q", contentOf(m))
		}
	}
}

func contentOf(m Message) string {
	if m.Attachment != nil {
		return m.Attachment.Name
	}
	return string(m.Body)
}

func (s *restoreStory) visit(who int) {
	v, held, crashes := &s.visitors[who], &s.held[who], s.random.IntN(4) == 0
	source := s.resume(v.state)
	defer func() { source.Close() }()
	_, err := source.Welcome(s.ctx)
	if err != nil && (!errors.Is(err, message.ErrWentBack) || !v.restored) {
		s.fail("the source was told: %v", err)
	} else if err != nil && crashes {
		return
	}
	_ = source.Close()
	k := cmp.Or(v.keeper, s.keeperOf(v.state)).clone()
	k.state = v.state
	source, loss := k.connect()
	if err != nil {
		s.acceptLoss(v, held, loss)
		v.keeper = k.clone()
		if v.store(source, held); s.random.IntN(4) == 0 {
			return
		}
	}
	v.restored, held.known = false, true
	for number := uint64(1); number <= v.state.Saved.Number; number++ {
		if !held.messages[number] && !v.toldLost[number] {
			s.fail("nobody told of the loss of message %d", number)
		}
	}
	if slices.ContainsFunc(v.files, held.lacksFile) {
		s.fail("the source counts on the files %v, and the store has %v", v.files, held.files)
	}
	taken, items := s.receive(v, held, source), 0
	for range s.random.IntN(3) {
		number := source.State().Saved.Number + 1
		check(s.send(source, fmt.Sprint("message ", number, " of ", who)))
		held.messages[number], items = true, items+1
	}
	if crashes {
		return
	}
	for range s.random.IntN(3) {
		name := s.fresh()
		check(source.Attach(s.ctx, file(name, []byte("x"), "")))
		held.files, v.files, items = append(held.files, name), append(v.files, name), items+1
	}
	for _, reply := range taken {
		v.items++
		v.had[reply] = v.items
	}
	check(k.ledger.Learn(must(source.List(s.ctx, k.ledger.Known()))))
	v.items, v.keeper = v.items+items, k
	if v.store(source, held); s.random.IntN(2) == 0 {
		source.Keep(v.state.Received())
		check(source.Flush(s.ctx))
	}
	for _, reply := range must(s.Replies(s.ctx, v.state.ID(), 0, 0)) {
		if text := held.replies[reply.Number-1]; reply.Taken && v.had[text] == 0 {
			s.fail("reply %q counts as taken", text)
		}
	}
}

func (h holding) lacksFile(name string) bool { return !slices.Contains(h.files, name) }

func (s *restoreStory) acceptLoss(v *visitor, held *holding, loss message.Loss) {
	for _, run := range loss.Messages {
		for number := run[0]; number <= run[1]; number++ {
			if held.messages[number] {
				s.fail("message %d is called lost", number)
			}
			v.toldLost[number] = true
		}
	}
	left := slices.DeleteFunc(slices.Clone(v.files), held.lacksFile)
	if loss.Files.Count() != uint64(len(v.files)-len(left)) {
		s.fail("of the files %v the store has %v, and the source was told %+v", v.files, held.files, loss)
	}
	v.files, v.warned = left, true
}

// receive takes some of the replies that the app has not had, which must come in order. It returns those and any repeats.
func (s *restoreStory) receive(v *visitor, held *holding, source *message.Stream) (taken []string) {
	due := slices.DeleteFunc(slices.Clone(held.replies), func(reply string) bool { return v.had[reply] != 0 || held.withdrawn[reply] })
	due = due[:min(len(due), s.random.IntN(2*len(due)+1))]
	for number := v.state.Received() + 1; len(due) > 0; number++ {
		reply := must(source.Receive(s.ctx))
		text := string(reply.Body)
		switch at := v.had[text]; {
		case reply.Number != number || held.withdrawn[text]:
			s.fail("got %+v as number %d", reply, number)
		case reply.Withdrawn:
			continue
		case text == due[0]:
			due = due[1:]
		case at == 0 || !v.warned || v.items+len(taken)-at < leastRecent:
			s.fail("got %q, which was item %d of %d, and want %q", text, at, v.items, due[0])
		}
		taken = append(taken, text)
	}
	return taken
}

package inbox

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

func TestASlowMachineGivesUpItsShardAndItsSources(t *testing.T) {
	const lag, patience = 100 * time.Millisecond, 10 * time.Second
	peers := startPeers(t)
	slow, healthy := peers[0], peers[1]
	var batch []Outgoing
	for shard := range peerShards {
		source := healthy.sourceIn(shard)
		check(healthy.send(source, "ask"))
		check(source.Close())
		batch = append(batch, Outgoing{Stream: source.State().ID(), Body: []byte("answer")})
	}
	timeOf := func(replies []Outgoing) time.Duration {
		start := time.Now()
		for _, sent := range must(healthy.ReplyAll(healthy.ctx, replies)) {
			check(sent.Err)
		}
		return time.Since(start).Round(time.Millisecond)
	}

	slow.lag.Store(int64(lag))
	defer slow.lag.Store(0)
	for start := time.Now(); healthy.replicas.Group(0).Status().Leader == 0; {
		if took := timeOf(batch); time.Since(start) > patience {
			t.Fatalf("after %v the slow machine still leads, and a batch takes %v, or %v without its shard", patience, took, timeOf(batch[1:]))
		}
	}
	slow.eventually("it offers less room", func() bool { return slow.presence().room < healthy.presence().room })
}

// stalling is a database whose commits wait while it is locked.
type stalling struct {
	kv.DB
	sync.RWMutex
}

func (s *stalling) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	s.RLock()
	defer s.RUnlock()
	return s.DB.Update(ctx, change)
}

// oneOfSeveral returns a process that takes itself for one of several, and its database.
func oneOfSeveral(t *testing.T) (*rig, *stalling) {
	db := &stalling{DB: must(onDisk(vfs.NewMem())())}
	return oneOfSeveralOn(t, db), db
}

func oneOfSeveralOn(t *testing.T, db kv.DB) *rig {
	r := unstartedRig(t, func() (kv.DB, error) { return db, nil }, Config{Memory: leastMemory})
	r.amongOthers = true
	r.start()
	return r
}

func TestSourcesThatLeaveALateShardFreeTheirSeats(t *testing.T) {
	t.Parallel()
	r, db := oneOfSeveral(t)
	db.Lock()
	defer db.Unlock()
	conn := r.rawHello(r.newState())
	check(message.WriteFrames(conn, messageFrame([]byte("text"))))
	r.eventually("it waits", func() bool { return r.sessionsThat(func(s *session) bool { return s.saving }) == 1 })
	conn.Close()
	r.eventually("its seat is free", func() bool { return r.seats.taken() == 0 })
}

func TestABacklogForAnotherMachineEndsWithItsSession(t *testing.T) {
	t.Parallel()
	p := startPeers(t)[0]
	state := p.newState()
	for p.store.IsHere(state.ID()) {
		state = p.newState()
	}
	conn := p.rawHello(state)
	defer conn.Close()
	p.expect(conn, message.KindMark, message.KindWelcome)
	p.eventually("it rests", func() bool { return p.sessionsThat(func(s *session) bool { return !s.saving }) == 1 })
	p.cut.Store(true)
	check(message.WriteFrames(conn, messageFrame(noise(4*smallFrame))))
	p.eventually("it waits", func() bool { return p.sessionsThat(func(s *session) bool { return s.batch.After.Number == 1 }) == 1 })
	p.eachSession(func(s *session) bool { s.cancel(); return true })
	p.cut.Store(false)
	p.expect(conn, message.KindRefusal)
}

// There is memory for three large pages, and the test leaves just under one.
func TestManyStepsOfChatRunAtOnceAndLargePagesStayWhole(t *testing.T) {
	t.Parallel()
	r, db := oneOfSeveral(t)
	source := r.source()
	check(r.send(source, "first"))
	_, remote := r.serveAPI()
	step := Step{Ack: Refs(r.all()), Delete: true}
	check(r.transit.pages.Acquire(r.ctx, 2*pageMemory+1))
	var calls sync.WaitGroup
	func() {
		db.Lock()
		defer db.Unlock()
		for i := range pageMemory/smallPageMemory - 1 {
			calls.Go(func() { must(remote.Next(r.ctx, fmt.Sprint(i), Step{})) })
		}
		r.eventually("all are under way", func() bool { return !has(r.transit.pages, smallPageMemory) && has(r.transit.pages, 1) })
	}()
	calls.Wait()
	r.transit.pages.Release(2*pageMemory + 1)

	for size, count := range map[int]int{store.SmallPage / 16: 20, store.SmallPage: 3} {
		for range count {
			check(r.send(source, strings.Repeat(".", size)))
		}
		page := must(remote.Next(r.ctx, "desk", step))
		if step.Ack = Refs(page); len(page) != count || len(r.all()) != count {
			t.Errorf("of %d messages of %d bytes, the page has %d", count, size, len(page))
		}
	}
}

func TestTheDefaultMemoryCoversTheConnections(t *testing.T) {
	for _, c := range []Config{{}, {Shards: 16}, {Peers: []string{"a", "b", "c"}}, {Peers: []string{"a", "b", "c"}, Shards: store.MaxShards}} {
		c.Dir = "."
		for _, c.Connections = range []int{10, 15_900, 50_000, 400_000} {
			if allowed := must(c.complete()).budget().connections; allowed != c.Connections {
				t.Errorf("%d peers with %d shards allow %d of %d connections", len(c.Peers), c.Shards, allowed, c.Connections)
			}
		}
	}
}

func TestBehindASlowLineOnlySourcesThatWaitAreSentAwayAndOnlyOnce(t *testing.T) {
	t.Parallel()
	r, db := oneOfSeveral(t)
	state, sent := r.newState(), map[leaver]bool{}
	idle, waiting := r.rawHello(r.newState()), r.rawHello(state)
	defer idle.Close()
	defer waiting.Close()
	r.expect(idle, message.KindMark, message.KindWelcome)
	r.expect(waiting, message.KindMark, message.KindWelcome)
	r.eventually("both rest", func() bool { return r.sessionsThat(func(s *session) bool { return !s.saving }) == 2 })
	db.Lock()
	defer db.Unlock()
	check(message.WriteFrames(waiting, messageFrame([]byte("text"))))
	r.eventually("one waits", func() bool { return r.sessionsThat(func(s *session) bool { return s.saving }) == 1 })
	moved := &r.metrics.refusals[message.ErrMoved]
	if r.sendWaitingAway(sent); moved.Load() != 0 {
		t.Fatal("it is sent away with nowhere to go")
	}
	r.onAnnounce(0, presence{name: "other", place: "other.test:1", load: 1 << 20, room: 1}.String())
	if r.sendWaitingAway(sent); moved.Load() != 1 {
		t.Fatalf("%d have been sent away", moved.Load())
	}
	back := r.rawHello(state)
	defer back.Close()
	r.eventually("it waits again", func() bool { return r.sessionsThat(func(s *session) bool { return s.saving && !s.ended }) == 1 })
	if r.sendWaitingAway(sent); moved.Load() != 1 {
		t.Error("one that has come back is sent away again")
	}
}

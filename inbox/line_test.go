package inbox

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// modelShard saves so much weight a second, in order of arrival, and answers after a further delay.
type modelShard struct {
	mu     sync.Mutex
	rate   float64
	delay  time.Duration
	freeAt time.Time
}

func (m *modelShard) save(weight int64) {
	m.mu.Lock()
	m.freeAt = time.Now().Add(max(0, time.Until(m.freeAt)) + time.Duration(float64(weight)/m.rate*float64(time.Second)))
	wait := time.Until(m.freeAt) + m.delay
	m.mu.Unlock()
	time.Sleep(wait)
}

// turn is that of a session with a backlog. It returns what it has saved, and how long that took in line and in the store.
func (m *modelShard) turn(ctx context.Context, l *line, backlog int64, again bool) (weight int64, inLine, inStore time.Duration) {
	began := time.Now()
	weight = batchCost + min(backlog, l.portion.Load())
	if place := l.enter(weight, again); place != nil {
		if weight = l.await(ctx, place); weight == 0 {
			return 0, 0, 0
		}
	}
	called := time.Now()
	m.save(weight)
	l.leave(weight, began, true)
	return weight, called.Sub(began), time.Since(called)
}

func TestALineKeepsAShardBusyAndItsQueueShort(t *testing.T) {
	const shards, settling, measuring = 24, 5 * time.Second, 5 * time.Second
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			shard := &modelShard{rate: float64(int(500_000) << random.IntN(4)), delay: time.Duration(random.IntN(100)) * time.Millisecond}
			lines, sessions := newLines(shards, 1<<30), 100<<random.IntN(3)
			l := &lines.shards[0]
			lines.shards[1].pass(leastFlight) // the other shards are as busy
			ctx, leave := context.WithTimeout(t.Context(), settling+measuring)
			defer leave()
			from := time.Now().Add(settling)
			var mu sync.Mutex
			var saved int64
			var longest, longestInStore, longestForLittle time.Duration
			var all sync.WaitGroup
			for range sessions {
				all.Go(func() {
					for again := false; ctx.Err() == nil; again = true {
						weight, inLine, inStore := shard.turn(ctx, l, 40_000, again)
						if mu.Lock(); time.Now().After(from) {
							saved, longest, longestInStore = saved+weight, max(longest, inLine+inStore), max(longestInStore, inStore)
						}
						mu.Unlock()
					}
				})
			}
			for time.Sleep(settling); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, inLine, _ := shard.turn(ctx, l, 400, false)
				longestForLittle = max(longestForLittle, inLine)
			}
			all.Wait()
			if used := float64(saved) / shard.rate / measuring.Seconds(); used < 0.95 || longest > 3*roundTime || longestInStore > 2*storeTime || longestForLittle > storeTime {
				t.Errorf("seed %d: the shard did %.2f of what it can, a turn took up to %v and %v in the store, and a lone message was in line for %v", seed, used, longest, longestInStore, longestForLittle)
			}
			if l.flight != 0 || l.isBusy() || l.lines.waiting.Load() != 0 || l.queues[0].Len()+l.queues[1].Len() != 0 || l.lateness() != 0 {
				t.Errorf("seed %d: after all have left, the line has %+v", seed, l)
			}
		})
	}
}

func TestAShardWhoseCommitsAreSlowGetsWhatTheOthersLeave(t *testing.T) {
	const delay, rounds, processes = 3 * storeTime, 10, 8
	for _, c := range []struct {
		leads   uint64
		streams int // of the shard, of which 500 are here
		want    int64
	}{{1, 50_000, leastFlight}, {0, 50_000, leastFlight / processes}, {0, 1000, leastFlight / 2}} {
		synctest.Test(t, func(t *testing.T) {
			leads, want := c.leads, c.want
			shard, lines := &modelShard{rate: 1e9, delay: delay}, newLines(64, 1<<30)
			lines.shards[0].sessions.Store(500)
			lines.noteLeads(leads, processes, 64*c.streams)
			ctx, leave := context.WithTimeout(t.Context(), rounds*delay)
			defer leave()
			var saved atomic.Int64
			var all sync.WaitGroup
			for range 500 {
				all.Go(func() {
					for ctx.Err() == nil {
						weight, _, _ := shard.turn(ctx, &lines.shards[0], 40_000, true)
						saved.Add(weight)
					}
				})
			}
			if all.Wait(); saved.Load() < rounds*want || saved.Load() > 2*rounds*want {
				t.Errorf("with leads %b, it has saved %d at a time, want about %d", leads, saved.Load()/rounds, want)
			}
		})
	}
}

func TestChatKeepsUpWithSlowCommitsWhileTheirLeaderHasCPUToSpare(t *testing.T) {
	const delay, length, sessions, backlog = 3 * storeTime, 30 * time.Second, 1000, 2000
	for _, roomy := range []uint64{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			shard, lines := &modelShard{rate: 1e9, delay: delay}, newLines(6, 1<<30)
			lines.roomy.Store(roomy)
			lines.shards[1].pass(leastFlight) // the other shards are as busy
			ctx, leave := context.WithTimeout(t.Context(), length)
			defer leave()
			var all sync.WaitGroup
			for range sessions {
				all.Go(func() {
					for ctx.Err() == nil {
						shard.turn(ctx, &lines.shards[0], backlog, true)
						time.Sleep(rand.N(delay))
					}
				})
			}
			time.Sleep(length - time.Second)
			if late := lines.shards[0].lateness(); (late < 2*delay) != (roomy == 1) {
				t.Errorf("with roomy %d, sessions wait for %v", roomy, late)
			}
			all.Wait()
		})
	}
}

func TestALineHearsWhetherAnotherLeaderHasCPUToSpare(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	r.eventually("the other's shard has room", func() bool {
		r.onAnnounce(0, presence{name: "other", place: "other.test:1", room: 1, leads: 1 << 63, roomy: 1 << 63}.String())
		return r.transit.lines.roomy.Load() == 1<<63
	})
}

func TestSlowShardsShareMoreOnAMachineWithManyConnections(t *testing.T) {
	for sessions, want := range map[int64]int{100: 1, 2 * sessionsAFlight: 2, 100 * sessionsAFlight: mostFlights} {
		lines, served := newLines(64, 1<<30), 0
		lines.shards[0].sessions.Store(sessions)
		lines.noteLeads(1<<8-1, 50, 400_000)
		for shard := range 8 {
			l := &lines.shards[shard]
			for l.enterAtOnce(leastFlight / 64) {
			}
			served += oneIf(l.flight > leastFlight/2)
		}
		if served != want {
			t.Errorf("with %d connections, %d shards have a whole flight, want %d", sessions, served, want)
		}
	}
}

func TestABacklogIsCutIntoPortions(t *testing.T) {
	t.Parallel()
	s := &session{}
	sizes := []int{4, 4, smallFrame + 1, 4, smallFrame + 2}
	for i, size := range sizes {
		s.batch.Messages = append(s.batch.Messages, store.Incoming{Position: message.Position{Number: uint64(i + 1)}, Body: noise(size)})
		s.loan.add(chatLoan(size))
	}
	saved := 0
	for _, step := range []struct {
		portion int64
		want    int
	}{{0, 0}, {1, 1}, {2 * frameCost, 2}, {1 << 20, 2}} {
		var wantLoan loan
		for _, size := range sizes[saved:][:step.want] {
			wantLoan.add(chatLoan(size))
		}
		batch, borrowed, _ := s.takeBatch(step.portion)
		if len(batch.Messages) != step.want || batch.After.Number != uint64(saved) || borrowed != wantLoan {
			t.Fatalf("after %d, got %d messages after %d with %+v", saved, len(batch.Messages), batch.After.Number, borrowed)
		}
		if saved += step.want; s.due != (saved < len(sizes)) {
			t.Fatalf("after %d, due is %v", saved, s.due)
		}
	}
}

// exhaust takes all that is left of a pool, until what it returns is called or the test ends.
func exhaust(t *testing.T, pool *semaphore.Weighted) (release func()) {
	var taken int64
	for part := int64(1 << 40); part > 0; part /= 2 {
		if pool.TryAcquire(part) {
			taken += part
		}
	}
	release = sync.OnceFunc(func() { pool.Release(taken) })
	t.Cleanup(release)
	return release
}

func TestAWelcomeWaitsForNoMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	release := exhaust(t, r.transit.chatIn)
	conn := r.helloWith(r.newState(), showing(), messageFrame([]byte("text")))
	check(conn.SetDeadline(time.Now().Add(30 * time.Second)))
	r.expect(conn, message.KindMark, message.KindWelcome)
	release()
	check(awaitFrame(conn, message.KindReceipt))
}

func TestAReceiptPassesRepliesThatWaitForMemory(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	source := r.source()
	check(r.send(source, "first"))
	first, release := r.session(source), exhaust(t, r.transit.chatOut)
	must(r.Reply(r.ctx, source.State().ID(), []byte("answer"), ""))
	if check(r.send(source, "second")); r.session(source) != first {
		t.Error("the receipt took another connection")
	}
	if release(); string(must(source.Receive(r.ctx)).Body) != "answer" {
		t.Error("the reply has changed")
	}
}

func TestASourceThatLeavesTheLineCostsNothingMore(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	welcomed := func() *tls.Conn {
		conn := r.rawHello(r.newState())
		t.Cleanup(func() { conn.Close() })
		r.expect(conn, message.KindMark, message.KindWelcome)
		return conn
	}
	reads, paused, stays := welcomed(), welcomed(), welcomed()
	r.eventually("all rest", func() bool { return r.sessionsThat(func(s *session) bool { return s.saving }) == 0 })
	line := &r.transit.lines.shards[0]
	line.pass(2 * leastFlight)
	check(message.WriteFrames(reads, messageFrame([]byte("left"))))
	check(message.WriteFrames(stays, messageFrame([]byte("stayed"))))
	r.eventually("two are in line", func() bool { return r.transit.lines.waiting.Load() == 2 })
	exhaust(t, r.transit.chatIn)
	check(message.WriteFrames(paused, messageFrame([]byte("left too"))))
	reads.Close()
	paused.Close()
	r.eventually("their seats are free", func() bool { return r.seats.taken() == 1 && line.sessions.Load() == 1 })
	line.leave(2*leastFlight, time.Now(), false)
	check(awaitFrame(stays, message.KindReceipt))
	r.wantTexts("stayed")
}

func TestOnlyASlowMachineSendsAwayASourceThatWaitsInLine(t *testing.T) {
	t.Parallel()
	r := newRig(t, onDisk(vfs.NewMem()), Config{})
	conn := r.rawHello(r.newState())
	defer conn.Close()
	r.expect(conn, message.KindMark, message.KindWelcome)
	r.eventually("it rests", func() bool { return r.sessionsThat(func(s *session) bool { return s.saving }) == 0 })
	line := &r.transit.lines.shards[0]
	line.pass(2 * leastFlight)
	check(message.WriteFrames(conn, messageFrame([]byte("waits"))))
	r.eventually("it is in line", func() bool { return r.sessionsThat(func(s *session) bool { return s.inLine && !s.out.running }) == 1 })
	leaving := &departures{gifts: []gift{{&peer{sent: map[StreamID]bool{}}, "other.example.org:7400"}}}
	if r.spread(leaving); len(leaving.gifts) == 0 {
		t.Fatal("lateness alone has earned a new connection")
	}
	leaving.urgent = true
	if r.spread(leaving); len(leaving.gifts) > 0 {
		t.Fatal("it stays on the slow machine")
	}
	check(awaitFrame(conn, message.KindRefusal))
	r.eventually("it has left the line", func() bool { return r.transit.lines.waiting.Load() == 0 })
	line.leave(2*leastFlight, time.Now(), false)
	r.wantTexts()
}

package inbox

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/base/deque"
)

// A source that gets no answer tries another process, and brings all its messages again. So chat that the store cannot take at
// once waits in a line, where it costs no work, can be dropped if its source leaves, and holds up neither a hello nor the service.
// The line goes round well within a source's patience, since each turn is only a portion. See journal/lines.md.
const (
	// A process gives a shard as much at once as that has lately saved in storeTime, and its part of leastFlight beside that, which
	// makes the processes' shares even out. It may also have what the other shards leave of that, so slow commits stay full.
	storeTime   = 250 * time.Millisecond
	leastFlight = 1536 << 10
	// A leader with CPU to spare is late because it waits for its replicas, however little a commit holds. So it is given more.
	spareStoreTime = 3 * storeTime
	// The shards share a further leastFlight for each sessionsAFlight, up to mostFlights, since so many may each have a message under way.
	sessionsAFlight, mostFlights = 3000, 4
	// roundTime is how long a line takes to give each session a portion.
	roundTime = time.Second
	// batchCost is what a batch weighs beside its loan.
	batchCost = 512
)

// lineSet has a line for each shard.
type lineSet struct {
	parts   int64         // one for each shard
	memory  int64         // for the portions of all that wait
	spare   atomic.Int64  // the flight up to which a shard may have what the others leave
	roomy   atomic.Uint64 // a bit for each shard whose leader has CPU to spare
	waiting atomic.Int64
	flight  atomic.Int64
	shards  [store.MaxShards]line
}

func newLines(shards int, memory int64) *lineSet {
	all := &lineSet{parts: int64(shards), memory: memory}
	all.spare.Store(leastFlight)
	for i := range all.shards {
		all.shards[i].lines, all.shards[i].shard = all, i
		all.shards[i].portion.Store(math.MaxInt64)
		all.shards[i].sharers.Store(1)
	}
	return all
}

// noteLeads takes the shards that this process leads, as bits, how many processes there are, and all their connections.
// One that has lost a lead may still have most of that shard's streams, so its part goes by those if that is more than an even one.
func (all *lineSet) noteLeads(leads uint64, processes, connections int) {
	var sessions int64
	for shard := range all.shards {
		l := &all.shards[shard]
		sessions += l.sessions.Load()
		sharers := min(int64(processes), int64(connections)/all.parts/max(1, l.sessions.Load()))
		l.sharers.Store(max(1, sharers*int64(^leads>>shard&1)))
	}
	all.spare.Store(leastFlight * min(max(1, sessions/sessionsAFlight), mostFlights))
}

// crowded returns a bit for each shard of whose streams this process has a large part, though it does not lead it.
func (all *lineSet) crowded(leads uint64) (shards uint64) {
	for shard := range all.shards {
		shards |= uint64(oneIf(all.shards[shard].sharers.Load() < crowdPart)) << shard
	}
	return shards &^ leads
}

// line gives sessions their turns at a shard.
type line struct {
	lines    *lineSet
	shard    int
	portion  atomic.Int64 // the most that a session reads ahead, or saves in a turn
	sharers  atomic.Int64 // the processes that share one leastFlight, which is only this one if it leads the shard
	sessions atomic.Int64

	mu     sync.Mutex
	flight int64 // the weight of the turns that are under way
	// The sessions that have just had a turn alternate with the others, so a source that sends little waits little.
	queues   [2]deque.Deque[*waiter]
	next     int // of those
	waiting  int
	round    float64 // the weight that has been saved, which fades over roundTime
	fadedAt  time.Time
	movedAt  time.Time     // when a turn last ended, or else the first began
	lastWait time.Duration // of that turn, in line and in the store
	heldUpAt time.Time     // when one last took harmfulWait
}

type waiter struct {
	weight  int64
	since   time.Time
	called  chan struct{}
	settled bool // it has been called, or has left
}

func (l *line) isBusy() bool { return l.portion.Load() != math.MaxInt64 }

// pass begins a turn without waiting.
func (l *line) pass(weight int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begin(weight)
}

// enterAtOnce begins a turn if that need not wait.
func (l *line) enterAtOnce(weight int64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.admit(weight)
}

// enter begins a turn if nobody waits and the shard has room. Otherwise it returns a place in line.
func (l *line) enter(weight int64, again bool) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.admit(weight) {
		return nil
	}
	w := &waiter{weight: weight, since: time.Now(), called: make(chan struct{})}
	l.queues[oneIf(again)].Push(w)
	l.count(1)
	return w
}

// await returns the weight of the turn that has begun, or 0 if ctx has ended first.
func (l *line) await(ctx context.Context, w *waiter) int64 {
	select {
	case <-w.called:
		return w.weight
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.settled {
		return w.weight
	}
	w.settled = true
	l.count(-1)
	l.call()
	return 0
}

// reweigh changes the weight of a turn.
func (l *line) reweigh(from, to int64) {
	if from != to {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.carry(to - from)
		l.call()
	}
}

// leave ends a turn that was asked for at some time. It is served if the store has done the work.
func (l *line) leave(weight int64, asked time.Time, served bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.fade(time.Now())
	if l.carry(-weight); served {
		l.round += float64(weight)
		if l.movedAt, l.lastWait = l.fadedAt, l.fadedAt.Sub(asked); l.lastWait >= harmfulWait {
			l.heldUpAt = l.movedAt
		}
	}
	l.call()
}

// lateness returns about how long the shard keeps sessions waiting.
func (l *line) lateness() (late time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.flight > 0 {
		late = max(time.Since(l.movedAt), l.lastWait)
	}
	for i := range l.queues {
		if w := l.first(i); w != nil {
			late = max(late, time.Since(w.since))
		}
	}
	return late
}

// holdsUp reports whether the shard has kept a session waiting for harmfulWait in the last round.
func (l *line) holdsUp() bool {
	late := l.lateness()
	l.mu.Lock()
	defer l.mu.Unlock()
	return late >= harmfulWait || time.Since(l.heldUpAt) < round
}

// All that follows is called with the lock held.

func (l *line) least() int64 { return leastFlight / max(l.lines.parts, l.sharers.Load()) }

func (l *line) hasRoom() bool {
	allowed := storeTime
	if l.lines.roomy.Load()>>l.shard&1 == 1 {
		allowed = spareStoreTime
	}
	return l.flight < l.least()+int64(l.round*allowed.Seconds()/roundTime.Seconds()) ||
		l.flight < leastFlight/l.sharers.Load() && l.lines.flight.Load() < l.lines.spare.Load()
}

func (l *line) admit(weight int64) bool {
	free := l.waiting == 0 && l.hasRoom()
	if free {
		l.begin(weight)
	}
	return free
}

func (l *line) carry(weight int64) {
	l.flight += weight
	l.lines.flight.Add(weight)
}

func (l *line) begin(weight int64) {
	if l.flight == 0 {
		l.fade(time.Now())
		l.movedAt, l.lastWait = l.fadedAt, 0
	}
	l.carry(weight)
}

func (l *line) fade(now time.Time) {
	l.round *= math.Exp(-now.Sub(l.fadedAt).Seconds() / roundTime.Seconds())
	l.fadedAt = now
}

// count changes the number of those who wait, and with it their portion.
func (l *line) count(change int) {
	all := l.lines.waiting.Add(int64(change))
	if l.waiting += change; l.waiting == 0 {
		l.portion.Store(math.MaxInt64)
	} else {
		l.portion.Store(max(1, min((l.least()+int64(l.round))/int64(l.waiting), l.lines.memory/all)))
	}
}

// first returns the first of a queue that still waits, or nil.
func (l *line) first(queue int) *waiter {
	for q := &l.queues[queue]; q.Len() > 0; q.Pop() {
		if w := *q.At(0); !w.settled {
			return w
		}
	}
	return nil
}

// call begins the turns that there is room for.
func (l *line) call() {
	for ; l.waiting > 0 && l.hasRoom(); l.next ^= 1 {
		if w := l.first(l.next); w != nil {
			w.settled, w.weight = true, batchCost+min(w.weight-batchCost, l.portion.Load())
			l.carry(w.weight)
			l.count(-1)
			close(w.called)
		}
	}
	for i := range l.queues {
		l.first(i)
	}
}

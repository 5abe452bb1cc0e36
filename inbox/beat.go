package inbox

import (
	"sync"
	"time"

	"lanternpost/internal/base/threads"
)

const (
	// A busy inbox reads, commits and answers once in a beat, since waking up and syncing cost more
	// than the messages do. On a machine that is short of CPU, which shows as naps that end
	// more than lateNap late, the beat is twice as long.
	shortBeat = 10 * time.Millisecond
	lateNap   = time.Millisecond

	// For fullFor after the machine's CPUs were busier than fullMachine, the beat is fullBeat, and only a full page stops it.
	// Hurrying would take the CPU that a slow service lacks.
	fullMachine = 0.88
	fullFor     = 3 * time.Second
	fullBeat    = 4 * shortBeat

	// The inbox is busy when streams take turns at the store this often in a window. With fewer, most
	// beats would have one message, and would delay it for nothing.
	busyTurns  = 40
	busyWindow = 200 * time.Millisecond

	// A service is behind if it reads a full page, or more than arrives in half a window, which gives it catchUpFor without a beat.
	// It is also behind if it makes the same number of calls in lockstepBeats beats in a row, each waiting for the last, which gives it hurryFor.
	catchUpFor    = 100 * time.Millisecond
	lockstepBeats = 8
	hurryFor      = time.Second

	// An inbox is strained if strainedBeats commits in a row each begin lateBeat after the last, or as much overdue
	// on a full machine, with a crowd waiting. It then keeps all its threads for strainedFor,
	// since on a full machine its CPU time would not show the need.
	strainedBeats = 3
	lateBeat      = 4 * shortBeat
	strainedFor   = 3 * time.Second
)

// rhythm decides when the next commit starts.
type rhythm struct {
	lastStream    StreamID
	windowAt      time.Time
	turns         int    // in this window
	arrivals      [2]int // the messages in this window, and in the last
	busyUntil     time.Time
	hurryUntil    time.Time
	behindUntil   time.Time // the service has read a full page
	fullUntil     time.Time // the machine is
	backlog       bool      // a connection has a full batch
	calls         int       // the service's single writes in this beat
	before        int       // and in the last
	lockstep      int       // beats in a row with as many
	beatAt        time.Time
	napsAreLate   time.Duration // smoothed
	batches       int           // in this beat
	lateBeats     int           // in a row
	strainedUntil time.Time
}

func (r *rhythm) noteBatch(stream StreamID, messages int, now time.Time) {
	if r.batches++; now.Sub(r.windowAt) > busyWindow {
		r.windowAt, r.turns, r.arrivals = now, 0, [2]int{0, r.arrivals[0]}
	}
	if r.arrivals[0] += messages; stream == r.lastStream {
		return
	}
	if r.lastStream, r.turns = stream, r.turns+1; r.turns >= busyTurns {
		r.busyUntil = now.Add(2 * busyWindow)
	}
}

// notePage judges a service by the length of a page that it is handed, since stored times are too coarse to show its age.
func (r *rhythm) notePage(length int, full bool, now time.Time) {
	stale := now.Before(r.busyUntil) && 2*length > max(r.arrivals[0], r.arrivals[1])
	if full {
		r.behindUntil = now.Add(catchUpFor)
	}
	if until := now.Add(catchUpFor); (full || stale) && until.After(r.hurryUntil) {
		r.hurryUntil = until
	}
}

// next returns when a commit that has work may start, which is now unless the inbox is busy.
func (r *rhythm) next(now time.Time) time.Time {
	if r.calls == 0 || r.calls != r.before {
		r.lockstep = 0
	} else if r.lockstep++; r.lockstep == lockstepBeats {
		r.lockstep, r.hurryUntil = 0, now.Add(hurryFor)
	}
	due := r.beatAt.Add(shortBeat)
	if now.Before(r.fullUntil) {
		due, r.hurryUntil = r.beatAt.Add(fullBeat), r.behindUntil
	}
	if now.Sub(due) < lateBeat-shortBeat || r.batches < busyTurns {
		r.lateBeats = 0
	} else if r.lateBeats++; r.lateBeats >= strainedBeats {
		r.strainedUntil = now.Add(strainedFor)
	}
	if r.napsAreLate > lateNap && !now.Before(r.fullUntil) {
		due = due.Add(shortBeat)
	}
	if r.backlog || now.After(r.busyUntil) || now.Before(r.hurryUntil) || now.After(due) {
		due = now
	}
	r.before, r.calls, r.batches, r.backlog, r.beatAt = r.calls, 0, 0, false, due
	return due
}

// beat makes the store's commits keep to a rhythm.
type beat struct {
	napper *threads.Napper // nil unless the inbox owns its process, and has the embedded store

	mu       sync.Mutex
	gathered chan struct{} // while one shard waits for the beat, the others wait for this
	rhythm
}

func (b *beat) update(change func(*rhythm)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.rhythm)
}

func (b *beat) isStrained(now time.Time) (strained bool) {
	b.update(func(r *rhythm) { strained = now.Before(r.strainedUntil) })
	return strained
}

func (b *beat) noteCall() { b.update(func(r *rhythm) { r.calls++ }) }

// gather runs between the first operation of a commit and the commit. A process that keeps to one
// thread sleeps whole meanwhile, unless it has other work, and then reads all that has come.
func (b *beat) gather(hasWork func() bool) {
	start := time.Now()
	b.mu.Lock()
	if gathered := b.gathered; gathered != nil {
		b.mu.Unlock()
		<-gathered
		return
	}
	defer b.mu.Unlock()
	if due := b.next(start); due.After(start) {
		b.gathered = make(chan struct{})
		b.mu.Unlock()
		b.wait(due, hasWork)
		b.mu.Lock()
		close(b.gathered)
		b.gathered = nil
	}
}

func (b *beat) wait(due time.Time, hasWork func() bool) {
	naps := b.napper != nil && threads.Reduced()
	if naps {
		b.napper.Yield() // the last commit's answers go out first
	}
	if !naps || hasWork() {
		time.Sleep(time.Until(due))
		return
	}
	asleep := time.Now()
	b.napper.Nap(due)
	if asleep.Before(due) {
		b.mu.Lock()
		b.napsAreLate += (time.Since(due) - b.napsAreLate) / 16
		b.mu.Unlock()
	}
	b.napper.Yield() // the connections read
	b.napper.Yield() // and what they woke runs
}

func (b *beat) close() {
	if b.napper != nil {
		_ = b.napper.Close()
	}
}

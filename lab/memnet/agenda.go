package memnet

import (
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// An event happens under the network's lock.
type event interface{ happen() }

type appointment struct {
	at    time.Duration
	order uint64
	event event
}

func (a *appointment) before(b *appointment) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

// agenda holds events by time, and those of one time in the order of their adding.
type agenda struct {
	tick    time.Duration
	started time.Time
	now     time.Duration // of the event that is happening, or else of the clock
	heap    []appointment
	added   uint64
	timer   *time.Timer
	wakesAt time.Duration
}

// lock takes the network, and lets all happen that is due.
func (n *Network) lock() {
	n.mu.Lock()
	n.catchUp()
}

func (n *Network) catchUp() {
	a := &n.agenda
	if a.timer == nil {
		a.started, a.wakesAt = time.Now(), never
		a.timer = time.AfterFunc(never, n.wake)
	}
	clock := time.Since(a.started)
	for len(a.heap) > 0 && a.heap[0].at <= clock {
		a.now = max(a.now, a.heap[0].at)
		a.pop().happen()
	}
	a.now = clock
}

func (n *Network) unlock() {
	n.agenda.arm()
	n.mu.Unlock()
}

func (n *Network) wake() {
	n.lock()
	n.agenda.wakesAt = never
	n.unlock()
}

// arm sets the timer for the first event.
func (a *agenda) arm() {
	if len(a.heap) == 0 {
		return
	}
	due := a.heap[0].at
	if a.tick > 0 {
		due = (due + a.tick - 1).Truncate(a.tick)
	}
	if due < a.wakesAt {
		a.wakesAt = due
		a.timer.Reset(due - a.now)
	}
}

func (a *agenda) add(at time.Duration, e event) {
	a.added++
	added := appointment{at, a.added, e}
	a.heap = append(a.heap, added)
	i := len(a.heap) - 1
	for ; i > 0 && added.before(&a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = added
}

func (a *agenda) pop() event {
	first, size := a.heap[0].event, len(a.heap)-1
	last, i := a.heap[size], 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if last.before(&a.heap[child]) {
			break
		}
		a.heap[i] = a.heap[child]
	}
	a.heap[i] = last
	a.heap[size], a.heap = appointment{}, a.heap[:size]
	return first
}

// since converts a deadline to the agenda's time.
func (a *agenda) since(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return never
	}
	return deadline.Sub(a.started)
}

// alarm rings no later than the earliest time that it was set for. It may ring
// needlessly, and whoever hears it sets it again.
type alarm struct {
	agenda *agenda
	ring   func()
	at     time.Duration // zero if it is not set
}

func (a *alarm) set(at time.Duration) {
	if at != never && (a.at == 0 || at < a.at) {
		a.at = max(at, 1)
		a.agenda.add(a.at, a)
	}
}

func (a *alarm) happen() {
	if a.at != 0 && a.at <= a.agenda.now {
		a.at = 0
		a.ring()
	}
}

package message

import (
	"cmp"
	"errors"
	"time"

	"lanternpost/internal/base/reason"
)

const (
	// While the inbox owes an answer, its connection is looked at this often. The first look
	// that finds nothing moving puts the trouble in the stream's status.
	watchPeriod = 4 * time.Second
	// Once the exit has acknowledged a message, its circuit waits for nothing, and is told after this time to test its path.
	// A slow inbox must not add to the load, so that is done once in the handshake, and then once in longPatience.
	promptAnswer = time.Second
	// A successor is sought after longPatience, or sooner as patience says. Failures in a row lengthen each.
	shortPatience, longPatience = 3 * watchPeriod, 7 * watchPeriod
	// This many bytes are more than chat.
	leastProgress = 8 << 10
	// After its circuit's term, a long message or reply must carry leastProgress in each longPatience.
	// That halves each time that it has had to start again, this many times at most.
	mostHalvings = 3
	// A user who closes a stream after waiting this long for an answer has waited in vain.
	leastOverdue = 1500 * time.Millisecond
)

var errSilent = errors.New("the inbox did not answer in time")

// watchdog notices that the inbox's answer is overdue. It never ends a connection that carries
// the stream. It is under the stream's lock.
type watchdog struct {
	timer    *time.Timer
	slowness int // multiplies the patience
	running  bool
	since    time.Time
	answers  uint64 // the receipts and replies so far
	// The bytes that the circuit had carried at since, and at the last look.
	carried, seen uint64
	askedAt       time.Time // when it last had the path tested after promptAnswer
	early         bool      // the timer is set for that
	troubledAt    time.Time // zero unless it has reported trouble, and nothing has come since
}

// watch is called with the lock held. It starts the watchdog afresh if the inbox owes an answer, and else stops it.
func (c *connection) watch() {
	_, owed := c.owed()
	c.prove()
	c.setWatch(owed)
	c.prove()
	heard := !c.watchdog.troubledAt.IsZero() && !c.beat.heardAt.Before(c.watchdog.troubledAt)
	if heard && (!owed || !errors.Is(c.circuit.Problem(), reason.ExitLost)) { // a frame may have left the exit just before it died
		c.watchdog.troubledAt, c.stream.trouble = time.Time{}, nil
		c.stopSeeking()
	}
}

// prove tells the circuit once that it has worked: it has delivered, or has lasted and owes nothing.
func (c *connection) prove() {
	if !c.proven && (c.delivered || c.welcomed && !c.watchdog.running && time.Since(c.opened) > settledAfter) {
		c.proven, c.stream.hungUpAt = true, ""
		c.circuit.Worked()
	}
}

// setWatch starts or stops the watchdog. While a message waits, only a receipt or a reply starts
// its time afresh, since an exit could hold back each other frame in turn.
func (c *connection) setWatch(on bool) {
	w, answers := &c.watchdog, c.stream.state.Saved.Number+c.lastReply
	if oldest := c.oldestWritten(); oldest != c.meter.of {
		c.meterOldest(oldest)
	}
	if !w.running || c.written == 0 || answers != w.answers {
		w.restart(c.carried())
	}
	w.running, w.answers = on, answers
	wait, crowded := watchPeriod, c.place.hostPort == c.stream.hungUpAt
	if w.early = !c.challenger && !crowded && time.Since(w.askedAt) > longPatience; w.early {
		wait = promptAnswer
	}
	switch {
	case on && w.timer == nil:
		w.timer = time.AfterFunc(wait, c.onSilence)
	case on:
		w.timer.Reset(wait)
	case w.timer != nil:
		w.timer.Stop()
	}
}

func (w *watchdog) restart(carried uint64) { w.since, w.carried, w.seen = time.Now(), carried, carried }

// onSilence looks at a connection whose answer is late.
func (c *connection) onSilence() {
	s, w := c.stream, &c.watchdog
	s.mu.Lock()
	defer s.mu.Unlock()
	switch waited := time.Since(w.since); {
	case !w.running || c.ctx.Err() != nil:
		return
	case w.early && waited >= promptAnswer:
		w.early, w.askedAt = false, time.Now()
		w.timer.Reset(watchPeriod - promptAnswer)
		c.circuit.Ask()
		return
	case waited < watchPeriod:
		return
	}
	carried, problem := c.carried(), c.circuit.Problem()
	if c.borrow(problem) {
		return
	}
	// Only an inbox that has sent its welcome has a reason to take long over many bytes.
	moving := c.welcomed && carried-w.seen >= leastProgress/4
	if w.seen = carried; moving {
		c.noteMoving()
	} else {
		if w.troubledAt.IsZero() && !c.challenger {
			c.circuit.Ask()
		}
		c.noteTrouble(problem)
	}
	// Another circuit would not help a user who is offline.
	offline := errors.Is(problem, reason.EntryLost)
	switch {
	case offline || c.welcomed && c.onlySlow(carried-w.carried, problem):
		w.restart(carried)
		w.timer.Reset(watchPeriod)
	case time.Since(w.since) < c.patience(problem == nil), c.welcomed && c.carriesBulk() && carried > w.carried && time.Since(w.since) < longPatience:
		w.timer.Reset(watchPeriod)
	default:
		if c.carriesBulk() && carried > w.carried {
			s.crawls = min(s.crawls+1, mostHalvings)
		}
		c.noteTrouble(problem)
		c.reportFailure()
		c.doubt(cmp.Or(problem, errSilent))
		if c.mayBorrow() { // the stream may yet fall idle
			w.timer.Reset(watchPeriod)
		}
	}
}

// onlySlow reports whether load explains the wait. Relays serve transfers last, and a successor's would
// fare no better, so a transfer need only move at all, or be held up on its way to the exit. After the
// circuit's term it must keep up a least pace, or an exit could hold the stream for good by trickling.
func (c *connection) onlySlow(moved uint64, problem error) bool {
	if c.expired() {
		return c.carriesBulk() && moved >= leastProgress>>c.stream.crawls
	}
	return moved >= leastProgress || c.carriesBulk() && moved > 0 || c.transfers() && errors.Is(problem, reason.PathLost) && !c.severed()
}

// severed reports whether the circuit's middles say that they cannot reach its exit.
func (c *connection) severed() bool {
	circuit, ok := c.raw.(interface{ Severed() bool })
	return ok && circuit.Severed()
}

// transfers reports whether the connection is known to wait for more than chat.
func (c *connection) transfers() bool {
	owed, _ := c.owed()
	return owed >= leastProgress || c.stream.state.Download.Number != 0
}

// carriesBulk is transfers, or a reply that has begun to arrive.
func (c *connection) carriesBulk() bool { return c.transfers() || c.stream.midFrame }

// patience is shorter where a successor is likely to do better: the path works, and the inbox has other processes.
func (c *connection) patience(pathWorks bool) time.Duration {
	s, patience := c.stream, longPatience
	elsewhere := pathWorks && (len(s.places.spares) > 0 || c.place.hostPort != s.state.Inbox.HostPort)
	switch {
	case !c.welcomed && elsewhere:
		patience = watchPeriod
	case elsewhere:
		patience = shortPatience
	}
	return time.Duration(c.watchdog.slowness) * patience
}

// noteMoving takes a silence out of the stream's status, unless a successor is sought for it.
func (c *connection) noteMoving() {
	if c.seeking == nil && !c.watchdog.troubledAt.IsZero() {
		c.watchdog.troubledAt, c.stream.trouble = time.Time{}, nil
		c.stream.announce()
	}
}

// noteTrouble shows a silence in the stream's status, until the inbox is heard or bytes move. problem is the circuit's, if it has one.
func (c *connection) noteTrouble(problem error) {
	if s := c.stream; !c.challenger {
		s.trouble, c.watchdog.troubledAt = cmp.Or(problem, s.trouble, errSilent), time.Now()
		s.announce()
	}
}

package pipe

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/link"
)

const (
	turnPeriod = 100 * time.Millisecond
	// A turn ends after mostTurnCells, or once its file has been over for turnLull.
	mostTurnCells, turnLull = 6000, 2 * time.Second
	// A holder that has not moved stirCells in a turnLull is held up elsewhere. It keeps its turn, and leaves its place to another.
	stirCells = 32
)

// Turns lets the oldest transfers finish at a node whose CPU limits its bulk. If all shared that equally, none would for a
// long time. The others wait in line, on a ration. journal/turns.md has the reasons for these rules.
type Turns struct {
	endpoint  *link.Endpoint
	rationing *flow.Rationing
	// Both are oldest first.
	holders, line []*Pipe
	busy          int // holders that fill a place
	places        places
	timer         clock.Timer
}

// turn is one Pipe's part in them.
type turn struct {
	of     *Turns
	user   any  // or nil, if that is not known
	listed bool // as a holder, or in line
	// These are counts of BulkMoved: at the turn's start, at the last look, and at stirredAt.
	began, seen, stirred uint32
	stirredAt, midFileAt clock.Time
}

// NewTurns returns those of the streams that share memory.
func NewTurns(e *link.Endpoint, memory *flow.Memory) *Turns {
	return &Turns{endpoint: e, rationing: &memory.Rationing}
}

// TakeTurns has the Pipe's transfers do so. Those of one user, unless that is nil, let the others' go first.
func (p *Pipe) TakeTurns(t *Turns, user any) { p.turn = turn{of: t, user: user} }

// seekTurn gives a transfer that has begun a turn or a place in line, if the node needs that.
func (p *Pipe) seekTurn(now clock.Time) {
	t := p.turn.of
	if t == nil || p.turn.listed || !p.Stream.MidFile() || !t.needed() {
		return
	}
	if len(t.holders)+len(t.line) == 0 {
		t.places.start(now, t.endpoint.Counters)
		t.endpoint.Timers.WakeBy(&t.timer, t, clock.Lazy(now+turnPeriod))
	}
	if len(t.line) == 0 && (t.places.hasRoomFor(t.busy) || !t.endpoint.CPULimitsBulk()) {
		t.admit(now, p)
	} else {
		t.line, t.rationing.On = append(t.line, p), true
		p.startAnew(now, false)
	}
}

func (t *Turns) needed() bool { return len(t.line) > 0 || t.endpoint.Sheds() }

// startAnew follows the Pipe's being listed.
func (p *Pipe) startAnew(now clock.Time, holds bool) {
	u, moved := &p.turn, p.Stream.BulkMoved()
	u.listed, u.began, u.seen, u.stirred, u.stirredAt, u.midFileAt = true, moved, moved, moved, now, now
	p.Stream.HoldTurn(now, holds)
}

func (t *Turns) admit(now clock.Time, p *Pipe) {
	t.holders, t.busy = append(t.holders, p), t.busy+1
	p.startAnew(now, true)
}

// endTurn leaves the Pipe to seek another, if it has more to move.
func (p *Pipe) endTurn(now clock.Time) {
	p.turn.listed = false
	p.Stream.HoldTurn(now, false)
	p.wakeBy(now)
}

// look returns the cells that a listed Pipe has moved since the last call, and whether its transfer is over.
func (p *Pipe) look(now clock.Time) (cells int, over bool) {
	u, moved := &p.turn, p.Stream.BulkMoved()
	if cells, u.seen = int(moved-u.seen), moved; moved-u.stirred >= stirCells {
		u.stirred, u.stirredAt = moved, now
	}
	if p.Stream.MidFile() {
		u.midFileAt = now
	}
	return cells, p.err != nil || now-u.midFileAt > turnLull
}

func (p *Pipe) fillsPlace(now clock.Time) bool {
	return p.Stream.MidFile() && now-p.turn.stirredAt <= turnLull
}

// Wake implements clock.Waker.
func (t *Turns) Wake(now clock.Time) {
	e := t.endpoint
	cells := t.endTurns(now)
	t.places.update(now, period{
		held: cells, waiting: t.pruneLine(now), busy: t.busy, line: len(t.line),
		sheds: e.Sheds(), limited: e.CPULimitsBulk(), counters: e.Counters,
	})
	t.sendBack(now)
	t.callNext(now)
	if t.rationing.On = len(t.line) > 0; t.rationing.On {
		t.rationing.Drip, t.rationing.WriteGap = t.places.drip(len(t.line), t.line[0].turn.user != nil), t.places.writeGap()
	} else {
		*t.rationing = flow.Rationing{}
	}
	if len(t.holders)+len(t.line) > 0 {
		e.Timers.WakeBy(&t.timer, t, clock.Lazy(now+turnPeriod))
	}
}

// endTurns counts the holders that are left, and returns the cells that all have moved.
func (t *Turns) endTurns(now clock.Time) (cells int) {
	t.busy = 0
	t.holders = slices.DeleteFunc(t.holders, func(p *Pipe) bool {
		moved, over := p.look(now)
		if cells += moved; over || p.turn.seen-p.turn.began >= mostTurnCells || !t.needed() {
			p.endTurn(now)
			return true
		}
		if p.fillsPlace(now) {
			t.busy++
		}
		return false
	})
	return cells
}

// pruneLine drops the transfers that have ended on their ration, and returns the cells that all in line have moved.
func (t *Turns) pruneLine(now clock.Time) (cells int) {
	t.line = slices.DeleteFunc(t.line, func(p *Pipe) bool {
		moved, over := p.look(now)
		cells, p.turn.listed = cells+moved, !over
		return over
	})
	return cells
}

// sendBack puts the newest holders at the head of the line, if far too many had begun before the CPU fell short.
func (t *Turns) sendBack(now clock.Time) {
	kept := len(t.holders)
	for ; t.places.overrunBy(t.busy); kept-- {
		p := t.holders[kept-1]
		if p.fillsPlace(now) {
			t.busy--
		}
		t.rationing.On = true
		p.startAnew(now, false)
		p.wakeBy(now)
	}
	t.line = slices.Insert(t.line, 0, t.holders[kept:]...)
	t.holders = slices.Delete(t.holders, kept, len(t.holders))
}

// callNext fills the free places. A user who fills one already gets or keeps another only if nobody else wants it.
func (t *Turns) callNext(now clock.Time) {
	if len(t.line) == 0 {
		return
	}
	served, extra := t.usersServed(now)
	for _, anyone := range [...]bool{false, true} {
		t.line = slices.DeleteFunc(t.line, func(p *Pipe) bool {
			switch user := p.turn.user; {
			case !anyone && user != nil && served[user]:
				return false
			case t.places.hasRoomFor(t.busy):
			case anyone || len(extra) == 0:
				return false
			default:
				extra[len(extra)-1].endTurn(now)
				extra, t.busy = extra[:len(extra)-1], t.busy-1
			}
			served[p.turn.user] = true
			t.admit(now, p)
			p.wakeBy(now)
			return true
		})
	}
	t.holders = slices.DeleteFunc(t.holders, func(p *Pipe) bool { return !p.turn.listed })
}

// usersServed returns the known users who fill a place, and the holders by which they fill further ones.
func (t *Turns) usersServed(now clock.Time) (served map[any]bool, extra []*Pipe) {
	served = map[any]bool{}
	for _, p := range t.holders {
		if user := p.turn.user; user != nil && p.fillsPlace(now) {
			if served[user] {
				extra = append(extra, p)
			}
			served[user] = true
		}
	}
	return served, extra
}

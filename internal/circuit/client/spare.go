package client

import (
	"context"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/directory/consensus"
)

// A spare is a circuit that is open and carries no connection: its inbox has hung up, or a successor
// has overtaken it. It is kept for the stream's next connection, so neither costs the circuit.
const (
	// A stream keeps this many, and gives up the oldest.
	maxSpares = 8
	// A spare outlasts its term by this long, which covers a stream's longest pause between two connections.
	spareGrace = 2 * time.Minute
)

type spareState struct {
	spareSince clock.Time  // zero unless the circuit is a spare
	stopWatch  func() bool // of its keeper's context
	// blamed says that the term has heard something against the circuit during its last connection.
	blamed bool
	lent   bool // see Lend
}

// Lend says that no new circuit is to be had, so that the next connection takes this one even if it must wait behind a transfer's last cells.
func (c *Conn) Lend() { c.client.locked(func() { c.lent = true }) }

func (c *Conn) spare() bool { return c.spareSince != 0 }

// setAside makes the circuit a spare, until its keeper's context ends.
func (c *Conn) setAside(keeper context.Context) {
	c.spareSince, c.onDeserted, c.onWarned = c.client.endpoint.Now()+1, nil, nil
	c.stopWatch = context.AfterFunc(keeper, func() { c.client.locked(c.dropSpare) })
	*c.spares = append(*c.spares, c)
	if oldest := (*c.spares)[0]; len(*c.spares) > maxSpares {
		oldest.replaced = true
		oldest.dropSpare()
	}
	c.Update()
}

// dropSpare ends the circuit, if it is a spare.
func (c *Conn) dropSpare() {
	if c.spare() {
		c.aborted = true
		c.fail(reason.Closed)
	}
}

// leaveSpares follows a spare's use, or its end.
func (c *Conn) leaveSpares() {
	if c.spare() {
		c.stopWatch()
		c.spareState, *c.spares = spareState{}, without(*c.spares, c)
	}
}

// outlived reports whether a spare is of no further use.
func (c *Conn) outlived(now clock.Time) bool {
	return c.spare() && now-c.spareSince > spareGrace && c.term.Over(c.client.directory.Now())
}

// takeSpare returns a spare that can stand in for this circuit, which is not yet open, or nil. That is
// its predecessor if nothing speaks against it, and otherwise one with the exit that the term now gives.
// So the rules for draws are the same with spares as without.
func (c *Conn) takeSpare(doc *consensus.Document, predecessor *Conn) *Conn {
	spares := *c.spares
	i := slices.IndexFunc(spares, func(s *Conn) bool { return s == predecessor && !s.blamed && (s.lent || s.ready()) })
	if i < 0 && len(spares) > 0 && c.choose(doc) == nil {
		i = slices.IndexFunc(spares, func(s *Conn) bool {
			// A failure counts against an entry only if the circuit has used no other.
			return s.ready() && s.path.Exit.ID == c.path.Exit.ID && (!c.pinned || s.guard == c.guard && s.moves == 0)
		})
	}
	if i < 0 {
		for _, s := range slices.Clone(spares) {
			if unreached(s.lastEnd) && !s.connected { // it has never been of use, and the term has left its exit at that exit's own word
				s.fail(s.lastEnd)
			}
		}
		return nil
	}
	s := spares[i]
	s.leaveSpares()
	s.pinned = c.term.onTrial
	return s
}

// ready reports whether a spare's path works, and has nothing queued that would hold a new connection up.
func (c *Conn) ready() bool {
	return c.monitor.State < silence.Doubted && !c.guard.absent() && !c.transferring() && c.Stream.Writable() > 0
}

package core

import "fmt"

// This file is the guard's rule 7. A token shows only that a disk suits one memory. Another process may have run in this
// replica's place with a memory of its own, or this memory may have gone back with the disk. Only the peers can know.
//
// So a replica gives each peer a random pass with its reports, and a new one whenever the last has been echoed. A peer's
// greeting echoes the last that it holds. One that this replica did not give shows that another has been in its place.

const (
	// passStep bounds how far a pass is above the one before. Passes grow so that a late report takes none back.
	passStep = 1 << 28
	// A series of passes begins anywhere below firstPasses, and takes two years to grow by seriesSpan.
	firstPasses, seriesSpan = 1 << 63, 1 << 55
)

// Passes are what a replica keeps about one peer. Each is 0 until there is one.
type Passes struct {
	Echoed, Given uint64 // the peer holds one of these
	Held          uint64 // from the peer
}

// exchange goes with each report.
type exchange struct{ Pass, Echo uint64 }

func (r *Replica) savePasses() {
	if err := r.world.SavePasses([2]Passes{r.peers[0].passes, r.peers[1].passes}); err != nil {
		r.halt(fmt.Errorf("keeping the replica's passes: %w", err))
	}
}

// supplanted reports whether a greeting's echo is another process's pass. If so, this replica's go on from that.
func (r *Replica) supplanted(p *peer, echo uint64) bool {
	if echo == 0 || echo == p.passes.Echoed || echo == p.passes.Given {
		return false
	} else if 0 < p.passes.Given && p.passes.Given < echo && echo-p.passes.Given < seriesSpan {
		r.wentBack = true // or else it has rebooted, or the peer has gone back, perhaps to an earlier series
	}
	p.passes.Echoed, p.passes.Given = echo, max(echo, p.passes.Given)
	return true
}

// replaced reports whether a peer takes part although the third holds a later pass than it has given. That is how a replica
// which has lost its own passes in a reboot knows. A peer that waits will meet the third itself.
func (r *Replica) replaced(p *peer) bool {
	return p.met && r.other(p).met && p.report.Phase != Waiting && p.report.GaveThird != 0 && p.report.GaveThird < r.other(p).heldOfThird
}

// unvouched reports whether a peer takes part, and the third has rebooted too and not yet met any process in that one's place.
func (r *Replica) unvouched(p *peer) bool {
	third := r.other(p)
	return p.report.Phase != Waiting && p.report.GaveThird != 0 && third.report.Phase == Waiting && third.heldOfThird == 0
}

func (r *Replica) renewPasses() {
	renewed := false
	for _, p := range r.peers {
		if p.greeted && p.passes.Given == p.passes.Echoed {
			step := uint64(passStep)
			if p.passes.Given == 0 {
				step = firstPasses
			}
			p.passes.Given, renewed = p.passes.Given+1+r.rand.Uint64N(step), true
		}
	}
	if renewed {
		r.savePasses()
	}
}

// readExchange follows the report with which it came.
func (r *Replica) readExchange(p *peer, e exchange) {
	if e.Echo > p.passes.Given && r.supplanted(p, e.Echo) { // this process has gone back, and kept its link
		r.startOver()
		return
	}
	before, echoed := p.passes, e.Echo == p.passes.Given
	if p.passes.Held = max(before.Held, e.Pass); echoed {
		p.passes.Echoed = e.Echo
	}
	if p.passes != before {
		r.savePasses()
	}
	p.met = p.met || echoed
	if r.joinIfMet() {
		r.sendReports()
	} else if p.passes.Held != before.Held && p.report.Phase == Waiting {
		r.sendReport(p)
	}
}

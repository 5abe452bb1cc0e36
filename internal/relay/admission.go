package relay

import (
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
)

const (
	// What each thing costs when in use, with the cells that it may always hold.
	linkCost      = 5 << 10
	hopCost       = 3 << 10
	exitCost      = 12<<10 + cell.Reserve*cell.Footprint
	tombstoneCost = 1 << 10
	unsentLegCost = 1 << 10

	retryAfter = 3 * time.Second
	// A link's withdrawals together get the turns of this many open circuits.
	withdrawalTurns = 11
)

// RuntimeMemory returns the Go memory limit that keeps a whole process within budget.
func RuntimeMemory(budget int64) int64 {
	const programPages = 28 << 20 // resident too, but not the runtime's
	return max(budget-programPages, budget/2)
}

// memoryPart is what cells get of a budget, and links and circuits again. The rest
// is for the consensus, the runtime and its garbage.
func memoryPart(budget int64) int64 { return min(budget/4, RuntimeMemory(budget)/3) }

// stateBytes is what counts against the memory for links and circuits.
func (r *Relay) stateBytes() int64 { return r.heldBytes() + r.lentPlaces() }

// heldBytes is what circuits hold, with their links and that of the next to ask. It leaves out all others who wait for room,
// and the mirrors' reserve.
func (r *Relay) heldBytes() int64 {
	streams := r.streams - min(r.mirrors, r.mirrorReserve())
	s, links, ended := &r.stats, len(r.peers)-max(r.idle.Len()-1, 0), len(r.buried)-r.refusals-r.prolonged
	return int64(links*linkCost + (s.EntryCircuits+s.MiddleLegs)*hopCost + streams*exitCost + ended*tombstoneCost + r.unsentLegs*unsentLegCost)
}

// roomFor returns how many more circuits of a given cost the memory and an exit's sockets allow.
func (r *Relay) roomFor(cost int) int {
	room := int(max(r.part-r.stateBytes()+int64(cost)-1, 0) / int64(cost))
	if r.config.Sockets > 0 && r.faces(consensus.Exit) {
		room = min(room, max(r.config.Sockets-r.streams, 0))
	}
	return room
}

func (r *Relay) full() bool { return r.roomFor(hopCost) == 0 }

func (r *Relay) overloaded() bool { return r.endpoint.Overloaded() || r.full() || r.outOfCells() }

// outOfCells reports whether the cells' memory is spent. An entry or a middle then holds one
// cell of bulk each way for a circuit, which is part of its cost, and the ends resend the rest.
func (r *Relay) outOfCells() bool {
	cells := &r.endpoint.Cells // what streams may always hold is part of their cost
	return cells.InUse() > cells.Limit+r.lentCells+r.streams*cell.Reserve
}

// standing is what a build is for.
type standing uint8

const (
	newcomer standing = iota
	// heir is a new circuit for which its client will give up an open one. An exit is never told so.
	heir
	// repair is a leg of a circuit that is open at its exit. That is only its client's word, but
	// an exit starts no circuit for such a leg.
	repair
	// withdrawal is a repair that only takes a build back. A relay that is leaving passes it on too.
	withdrawal
	held // a leg of a circuit that this relay already holds
)

func standingOf(isHeld, isRepair, isHeir bool) standing {
	switch {
	case isHeld:
		return held
	case isRepair:
		return repair
	case isHeir:
		return heir
	}
	return newcomer
}

// judge decides on a build that names epoch. Only new circuits are refused for load or for their
// epoch, so none ends for want of a leg.
func (r *Relay) judge(epoch uint64, build standing) onion.Verdict {
	refusals := &r.stats.Refusals
	if header, ok := r.config.Directory.Admit(epoch); !ok && build < repair {
		refusals.StaleEpoch++
		return onion.Verdict{Code: reason.StaleEpoch, Header: header}
	}
	switch {
	case build < withdrawal && r.draining:
		refusals.Draining++
		return onion.Verdict{Code: reason.Draining}
	case r.lacksRoom(build):
		return r.refuseForLoad()
	}
	return onion.Verdict{}
}

// lacksRoom gives repairs some memory beyond what fills the relay for newcomers. Heirs get a little more,
// since repairs may keep theirs for good, and an heir gives back as much as it takes.
func (r *Relay) lacksRoom(build standing) bool {
	switch build {
	case newcomer:
		return r.overloaded()
	case heir:
		return r.stateBytes() >= r.part*35/32
	case repair, withdrawal:
		return r.stateBytes() >= r.part*17/16
	default:
		return false
	}
}

func (r *Relay) refuseForLoad() onion.Verdict {
	r.stats.Refusals.Overloaded++
	return onion.Verdict{Code: reason.Overloaded, RetryAfter: retryAfter}
}

package weights

import (
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// Heirs are filled to the lowest level that has room for the clients who wait, and for at least leastRoomPercent of all.
// Levels and rooms are percentages of an entry's share of the clients, in steps that keep differences between documents small.
const leastRoomPercent, highestLevel, roomStep = 2, 140, 4

// absenceEpochs is for how many documents clients wait for an entry that is not listed.
func (p Params) absenceEpochs() uint64 { return uint64(max(1, path.EntryAbsence/p.EpochLength)) }

// markHeirs names the entries that take over the clients of those that have left, who would otherwise collect at the entries that stay.
// Only witnesses may, so nobody meets more users by starting new entries. There are none if the clients that wait would overfill them.
// journal/heirs.md has the measurements.
func markHeirs(members []member, relays []consensus.Relay) {
	var position, held uint64
	for i := range relays {
		position, held = position+uint64(relays[i].Weight(consensus.Entry)), held+members[i].EntryShare
	}
	room := func(i int, level uint64) uint64 {
		if relays[i].Weight(consensus.Entry) == 0 || !relays[i].IsWitness() {
			return 0
		}
		full := consensus.MulDiv(members[i].EntryShare/uint64(relays[i].EndWeight), 100*position, Whole)
		return (level - min(level, full)) / roomStep * roomStep
	}
	needed := max(consensus.MulDiv(100*position, Whole-min(Whole, held), Whole), leastRoomPercent*position)
	for level := uint64(100); level <= highestLevel; level += roomStep {
		var total uint64
		for i := range relays {
			total += room(i, level) * uint64(relays[i].EndWeight)
		}
		if total < needed {
			continue
		}
		for i := range relays {
			if percent := room(i, level); percent > 0 {
				relays[i].MarkRoom(uint8(percent))
			}
		}
		return
	}
}

// orphans returns the clients of entries that parent does not list: those who still wait for one that is
// no member now, and those who gave theirs up when they saw parent.
func orphans(params Params, state State, members []member) (waiting, leaving uint64) {
	for i := range state.Records {
		switch r := &state.Records[i]; {
		case r.EntryShare == 0 || state.Epoch-r.ListedEpoch > params.absenceEpochs()+1:
		case state.Epoch-r.ListedEpoch > params.absenceEpochs():
			leaving += r.EntryShare
		case findMember(members, r.ID) < 0:
			waiting += r.EntryShare
		}
	}
	return waiting, leaving
}

// bequeath spreads clients over parent's heirs, and returns how many it has placed.
func bequeath(clients uint64, parent *consensus.Document, members []member) (placed uint64) {
	heirs := &parent.Pools().Heirs
	for _, seat := range heirs.Seats() {
		if i := findMember(members, parent.Relays[seat.Index].ID); i >= 0 && members[i].candidate.WillEnter {
			share := consensus.MulDiv(clients, uint64(seat.Weight), heirs.Total())
			members[i].EntryShare, placed = members[i].EntryShare+share, placed+share
		}
	}
	return placed
}

package weights

import (
	"cmp"
	"slices"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// A witness is an heir while it holds under its share of the clients. So are the next emptiest, up to fullestHeirPercent
// of their share, until heirs have one heirsPart of the entries' weight. journal/heirs.md has the measurements.
const fullestHeirPercent, heirsPart = 125, 8

// absenceEpochs is for how many documents clients wait for an entry that is not listed.
func (p Params) absenceEpochs() uint64 { return uint64(max(1, path.EntryAbsence/p.EpochLength)) }

// markHeirs names the entries that take over the clients of those that have left, who would otherwise collect at the entries that stay.
// Only witnesses may, so nobody meets more users by starting new entries. There are none if the clients that wait would overfill them.
func markHeirs(members []member, relays []consensus.Relay) {
	var witnesses []int
	var position, held, marked uint64
	for i := range relays {
		weight := uint64(relays[i].Weight(consensus.Entry))
		position, held = position+weight, held+members[i].EntryShare
		if weight > 0 && relays[i].IsWitness() {
			witnesses = append(witnesses, i)
		}
	}
	percentFull := func(i int) uint64 {
		return consensus.MulDiv(members[i].EntryShare/uint64(relays[i].EndWeight), 100*position, Whole)
	}
	slices.SortStableFunc(witnesses, func(a, b int) int { return cmp.Compare(percentFull(a), percentFull(b)) })
	needed := consensus.MulDiv(position, 2*(Whole-min(Whole, held)), Whole)
	count := 0
	for _, i := range witnesses {
		if full := percentFull(i); full >= fullestHeirPercent || full >= 100 && marked >= max(needed, position/heirsPart) {
			break
		}
		count, marked = count+1, marked+uint64(relays[i].EndWeight)
	}
	if marked < needed {
		return
	}
	for _, i := range witnesses[:count] {
		relays[i].MarkHeir()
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

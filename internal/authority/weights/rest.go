package weights

import (
	"cmp"
	"slices"

	"lanternpost/internal/directory/consensus"
)

const (
	restEpochs = 12
	// Rests may move restBurst of the clients at once, and then restRate of them in
	// an entry lifetime. Flooding entries can steer no more than that.
	restBurst, restRate = Whole / 8, Whole / 2
)

// restCrowded releases the clients of entries that have stayed crowded past their
// grace, worst first. A lower weight alone would take months to do that, and a liar
// would keep what it had won. It returns the new State.Moved.
func restCrowded(params Params, parent *consensus.Document, members []member, moved uint64) uint64 {
	moved -= min(moved, restRate/params.entryLifetime())
	var crowded []*member
	for i := range members {
		if m := &members[i]; m.crowded() && !m.inGrace() {
			crowded = append(crowded, m)
		}
	}
	slices.SortStableFunc(crowded, func(a, b *member) int {
		return cmp.Compare(uint64(a.usableKbit())*uint64(b.neededKbit), uint64(b.usableKbit())*uint64(a.neededKbit))
	})
	for _, m := range crowded {
		// In a small network, one entry may have more than the burst. It goes alone, if the others can take over.
		if moved+m.EntryShare <= restBurst || moved == 0 && 2*uint64(m.EndWeight) <= parent.Pools().Entries.Total() {
			m.RestsUntil, m.PeakWeight = parent.Epoch+1+restEpochs, 0
			moved += m.EntryShare
		}
	}
	return moved
}

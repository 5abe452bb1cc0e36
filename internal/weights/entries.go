package weights

import (
	"cmp"
	"time"

	"lanternpost/internal/consensus"
)

const (
	defaultEntryLifetime = 60 * 24 * time.Hour

	// An entry rests for restEpochs if both its clients' part of the position and
	// its highest entry weight are over crowdedPercent of its capacity. It then has no
	// entry weight, so they draw again.
	crowdedPercent = 150
	restEpochs     = 12
)

// followClients estimates from public history which entries the clients hold.
// Those whose entry expired, left or lost its weight have drawn again from the
// parent's weights. Those of an entry that was only away come back to it.
func followClients(params Params, parent *consensus.Document, members []member) {
	lifetime := uint64(max(1, cmp.Or(params.EntryLifetime, defaultEntryLifetime)/params.EpochLength))
	var held, position uint64
	drawn := make([]uint64, len(members))
	for i := range members {
		m := &members[i]
		if m.Side != consensus.Entry || m.EndWeight == 0 || !m.candidate.WillEnter {
			m.EntryShare = 0
		} else if m.ListedEpoch == parent.Epoch {
			drawn[i] = uint64(m.EndWeight)
		}
		m.EntryShare -= consensus.MulDiv(m.EntryShare, min(parent.Epoch+1-m.ListedEpoch, lifetime), lifetime)
		held += m.EntryShare
		position += drawn[i]
	}
	for i := range members {
		if m := &members[i]; held > Whole {
			m.EntryShare = consensus.MulDiv(m.EntryShare, Whole, held)
		} else {
			m.EntryShare += consensus.MulDiv(Whole-held, drawn[i], max(position, 1))
		}
	}
	restCrowded(members, position, parent.Epoch+1)
}

// restCrowded releases the clients of entries that have turned out much smaller
// than they seemed. A lower weight alone would take months to do that, and a
// liar would keep what it had won. At most half of the position goes at once.
func restCrowded(members []member, position, epoch uint64) {
	room := position / 2
	for i := range members {
		m := &members[i]
		carried := consensus.MulDiv(position, m.EntryShare, Whole)
		m.PeakWeight = max(m.PeakWeight, m.EndWeight)
		if min(carried, uint64(m.PeakWeight))*100 > uint64(m.usableKbit())*crowdedPercent && uint64(m.EndWeight) <= room {
			m.RestsUntil, m.PeakWeight = epoch+restEpochs, 0
			room -= uint64(m.EndWeight)
		}
	}
}

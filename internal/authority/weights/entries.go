package weights

import (
	"cmp"
	"time"

	"lanternpost/internal/directory/consensus"
)

const defaultEntryLifetime = 60 * 24 * time.Hour

// entryLifetime is how many epochs a client keeps its entry, on average.
func (p Params) entryLifetime() uint64 {
	return uint64(max(1, cmp.Or(p.EntryLifetime, defaultEntryLifetime)/p.EpochLength))
}

// followClients estimates from public history which entries the clients hold.
// Those whose entry expired or lost its weight have drawn again from the parent's weights. Those
// of an entry that is away wait for it, and then go to the heirs. Before there were accounts, they drew at once.
func followClients(params Params, state State, parent *consensus.Document, members []member) {
	lifetime := params.entryLifetime()
	var held, leaving, position uint64
	waits := state.keepsAccounts()
	if waits {
		held, leaving = orphans(params, state, members)
	}
	drawn := make([]uint64, len(members))
	for i := range members {
		m := &members[i]
		if m.Side != consensus.Entry || m.EndWeight == 0 || !m.candidate.WillEnter || waits && parent.Epoch-m.ListedEpoch > params.absenceEpochs() {
			m.EntryShare = 0
		} else if m.ListedEpoch == parent.Epoch {
			drawn[i] = uint64(m.EndWeight)
		}
		m.EntryShare -= consensus.MulDiv(m.EntryShare, min(parent.Epoch+1-m.ListedEpoch, lifetime), lifetime)
		held += m.EntryShare
		position += drawn[i]
	}
	held += bequeath(leaving, parent, members)
	for i := range members {
		m := &members[i]
		if held > Whole {
			m.EntryShare = consensus.MulDiv(m.EntryShare, Whole, held)
		} else {
			m.EntryShare += consensus.MulDiv(Whole-held, drawn[i], max(position, 1))
		}
	}
}

// keepsClients reports whether the member is an entry that must have some weight as
// one. Its clients would otherwise leave it, so a flood could move them.
func (m *member) keepsClients() bool {
	return m.Side == consensus.Entry && m.candidate.WillEnter && m.EndWeight > 0 && !m.Account.spent()
}

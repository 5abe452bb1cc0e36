package weights

import "lanternpost/internal/directory/consensus"

const (
	// Whoever floods relays chooses whose weight is cut, and shares in all that they lose. So the cuts
	// take at most one cutRation of a side's capacity from relays that have served that weight before.
	cutRation = 20
	// A flood moves on, and a cheat goes on failing. A failed round adds a strike, and a passed one takes one away.
	// At mostStrikes, what a relay has served before no longer counts.
	mostStrikes = 20
)

// Merit is what protects a relay from cuts that hit many at once.
type Merit struct {
	ServedKbit uint32 // the most weight with which it has served as well as others
	Strikes    uint8
}

// noteRound takes a round of service probes, which the relay met with this weight, into its merit.
func (m *member) noteRound(weight uint32) {
	merit := &m.Merit
	if m.Service.Warned {
		merit.Strikes = min(merit.Strikes+1, mostStrikes)
	} else {
		merit.Strikes -= min(merit.Strikes, 1)
	}
	if merit.Strikes == mostStrikes {
		merit.ServedKbit = 0
	} else if !m.doubted {
		merit.ServedKbit = max(merit.ServedKbit, weight)
	}
}

// rationCuts eases all the cuts on a side by the same part, if together they pass the ration.
// Any one relay can be cut in full, however small the network.
func rationCuts(members []member) {
	loss := func(m *member) uint64 {
		served := min(m.Merit.ServedKbit, m.CapacityKbit)
		return uint64(served - min(served, m.usableKbit()))
	}
	var capacity, lost, largest [consensus.Exit + 1]uint64
	for i := range members {
		m := &members[i]
		capacity[m.Side], lost[m.Side] = capacity[m.Side]+uint64(m.CapacityKbit), lost[m.Side]+loss(m)
		largest[m.Side] = max(largest[m.Side], loss(m))
	}
	for i := range members {
		m := &members[i]
		if ration := max(capacity[m.Side]/cutRation, largest[m.Side]); lost[m.Side] > ration {
			m.easedKbit = uint32(consensus.MulDiv(loss(m), lost[m.Side]-ration, lost[m.Side]))
		}
	}
}

// servingKbit is the capacity that the service probes leave a member.
func (m *member) servingKbit() uint32 { return m.usableKbit() + m.easedKbit }

package weights

import "lanternpost/internal/directory/consensus"

const (
	// Whoever floods relays chooses whose weight is cut, and shares in all that they lose. So the cuts
	// take at most one cutRation of a side's capacity from relays that have served that weight before.
	cutRation = 20
	// A flood is partial and moves on, while a cheat goes on failing. So a failed round adds strikes by the square of its
	// shortfall, from leastStrikes to roundStrikes, and a passed one takes roundStrikes away. With mostStrikes, what
	// a relay has served before does not count. It can gather twice as many.
	leastStrikes, roundStrikes, mostStrikes = 200, 1000, 4000
)

// Merit is what protects a relay from cuts that hit many at once.
type Merit struct {
	ServedKbit uint32 // the most weight with which it has served as well as others
	Strikes    uint32
}

// noteRound takes a round of service probes into a member's merit. It had this weight, and served this much of the usual, per mille.
func (m *member) noteRound(weight, served uint32) {
	merit := &m.Merit
	if m.Service.Warned {
		shortfall := 1000 - served
		merit.Strikes = min(merit.Strikes+max(shortfall*shortfall/roundStrikes, leastStrikes), 2*mostStrikes)
	} else {
		merit.Strikes -= min(merit.Strikes, roundStrikes)
	}
	if !m.doubted {
		merit.ServedKbit = max(merit.ServedKbit, weight)
	}
}

// rationCuts eases all the cuts on a side by the same part, if together they pass the ration.
// Any one relay can be cut in full, however small the network.
func rationCuts(members []member) {
	loss := func(m *member) uint64 {
		if m.Merit.Strikes >= mostStrikes {
			return 0
		}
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

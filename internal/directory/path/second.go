package path

import (
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// The exits that count as slow hold at most one slowPart of the exits' weight. So an exit sees about that part more users.
const slowPart = 10

// Second returns a draw with another exit for files, which ends with t. It returns nil unless t's first exit is among the slowest,
// or always is set. It depends on t's secret and on doc alone, so no relay can bring it about, or choose its exit.
func (t *Term) Second(doc *consensus.Document, always bool) *Term {
	first := t.seed.firstExit(doc)
	if first == nil || !always && !slowExit(doc, first) {
		return nil
	}
	second := &Term{seed: Seed{t.seed.secret.Derive("second exit")}, began: t.began, ends: t.ends, exits: avoiding(nil, first.ID)}
	if second.seed.firstExit(doc, first.ID) == nil {
		return nil
	}
	return second
}

func (s Seed) firstExit(doc *consensus.Document, avoid ...keys.ID) *consensus.Relay {
	d := s.drawing(doc, avoid)
	if seat := d.from(&d.pools.Exits, consensus.Exit); seat != nil {
		return &doc.Relays[seat.Index]
	}
	return nil
}

func slowExit(doc *consensus.Document, exit *consensus.Relay) bool {
	exits := &doc.Pools().Exits
	var noFaster uint64
	for _, s := range exits.Seats() {
		if doc.Relays[s.Index].CapacityKbit <= exit.CapacityKbit {
			noFaster += uint64(s.Weight)
		}
	}
	return slowPart*noFaster <= exits.Total()
}

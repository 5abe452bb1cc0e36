package sim

import (
	"math"
	"math/rand/v2"
)

// These model package relayd's rule, which works on seconds of real traffic.
const (
	// A relay whose line is this busy is full often enough to learn its rate, with an error of claimNoise.
	learnsAt, claimNoise = 0.8, 0.1
	// If that is under clearlyLess of its published capacity, it claims claimedPart of it, and at least leastKept of that capacity.
	clearlyLess, claimedPart, leastKept = 0.8, 0.9, 0.4
)

// hearClaims has each honest relay that an epoch's traffic has filled say what it carried.
func (a *authorities) hearClaims(t *traffic) {
	w := a.world
	rng := rand.New(rand.NewChaCha8(a.doc.Hash()))
	for _, r := range w.relays {
		r.Carries = 0
		line := a.doc.Lookup(r.ID)
		if r.attacker != honest || line == nil || !w.up(r) || t.use(r) < learnsAt {
			continue
		}
		l, published := r.link, 1000*float64(line.CapacityKbit)
		rate := l.alone() * l.capacity / (l.capacity + l.flood) * math.Exp(claimNoise*rng.NormFloat64())
		if rate < clearlyLess*published {
			r.Carries = int64(max(claimedPart*rate, leastKept*published))
		}
	}
}

package path

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"lanternpost/internal/consensus"
	"lanternpost/internal/keys"
)

// quickTries is how many conflicts a draw meets before it lists the eligible relays.
const quickTries = 8

// drawing is a path in the making.
type drawing struct {
	pools *consensus.Pools
	rng   *rand.Rand
	avoid []keys.ID
	taken [2 + MaxLegs]*consensus.Relay
	count int
}

func (d *drawing) take(r *consensus.Relay) {
	d.taken[d.count] = r
	d.count++
}

func (d *drawing) eligible(r *consensus.Relay) bool {
	for _, taken := range d.taken[:d.count] {
		if r.Related(taken) {
			return false
		}
	}
	return !slices.Contains(d.avoid, r.ID)
}

// from draws one of a pool's eligible relays by weight, or returns nil.
func (d *drawing) from(pool *consensus.Pool, position consensus.Side) *consensus.Relay {
	if pool.Total() == 0 {
		return nil
	}
	for range quickTries {
		if r := pool.At(d.rng.Uint64N(pool.Total())); d.eligible(r) {
			return r
		}
	}
	var chosen *consensus.Relay
	var seen uint64
	for _, r := range pool.Relays() {
		if d.eligible(r) {
			weight := uint64(r.Weight(position))
			if seen += weight; d.rng.Uint64N(seen) < weight {
				chosen = r
			}
		}
	}
	return chosen
}

// fromAnyTier stands in for a tier that has no eligible relay. It takes the
// other tiers equally often, as the growth limit assumes.
func (d *drawing) fromAnyTier() *consensus.Relay {
	for _, tier := range d.rng.Perm(consensus.MaxTiers) {
		if r := d.from(&d.pools.Tiers[tier], consensus.MiddleOnly); r != nil {
			return r
		}
	}
	return nil
}

// legs draws a middle from each tier, then fills the gaps from the other tiers.
func (d *drawing) legs() []Leg {
	ends := d.count
	for tier := range slices.Backward(d.pools.Tiers[:]) {
		if r := d.from(&d.pools.Tiers[tier], consensus.MiddleOnly); r != nil {
			d.take(r)
		}
	}
	oneFromEach := d.count == len(d.taken)
	for d.count < len(d.taken) {
		r := d.fromAnyTier()
		if r == nil {
			break
		}
		d.take(r)
	}
	middles := d.taken[ends:d.count]
	slices.SortFunc(middles, func(a, b *consensus.Relay) int {
		return cmp.Or(cmp.Compare(a.Tier, b.Tier), cmp.Compare(a.CapacityKbit, b.CapacityKbit))
	})

	// Both ends are told the shares, so these depend on the middles alone:
	// anything else would tell one end about the other.
	var amounts [MaxLegs]uint64
	for i, r := range middles {
		amounts[i] = uint64(r.MiddleWeight)
		if oneFromEach {
			amounts[i] = d.pools.Tiers[r.Tier].Total()
		}
	}
	var shares [MaxLegs]uint16
	consensus.PerMille(shares[:], amounts[:])
	legs := make([]Leg, len(middles))
	for i, r := range middles {
		legs[i] = Leg{Middle: *r, Share: shares[i]}
	}
	return legs
}

package path

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// quickTries is how many conflicts a draw meets before it lists the eligible relays.
const quickTries = 8

// drawing is a path in the making.
type drawing struct {
	relays  []consensus.Relay
	pools   *consensus.Pools
	rng     *rand.Rand
	ranking *ranking // if set, it decides between relays, and rng only between tiers
	avoid   []keys.ID
	fits    func(*consensus.Relay) bool // if set, it must hold too
	// apart are entries that the path may move to, which none of its relays may be related to.
	apart []consensus.Seat
	// former are entries that the path has had. They bar only middles, since a network that makes the user try entries must have no say in the exit.
	former []consensus.Seat
	taken  [2 + MaxLegs]consensus.Seat
	count  int
}

func newDrawing(doc *consensus.Document, rng *rand.Rand, avoid []keys.ID) drawing {
	return drawing{relays: doc.Relays, pools: doc.Pools(), rng: rng, avoid: avoid}
}

func (d *drawing) take(s *consensus.Seat) {
	d.taken[d.count] = *s
	d.count++
}

func (d *drawing) found(s *consensus.Seat) (consensus.Relay, error) {
	if s == nil {
		return consensus.Relay{}, ErrNoRelay
	}
	return d.relays[s.Index], nil
}

func (d *drawing) eligible(s *consensus.Seat) bool {
	const ends = 2 // which are taken first
	if related(s, d.taken[:d.count]) || related(s, d.apart) || d.count >= ends && related(s, d.former) {
		return false
	}
	r := &d.relays[s.Index]
	return (d.fits == nil || d.fits(r)) && (len(d.avoid) == 0 || !slices.Contains(d.avoid, r.ID))
}

func related(s *consensus.Seat, others []consensus.Seat) bool {
	for i := range others {
		if s.Index == others[i].Index || s.Shared(others[i].Ties) {
			return true
		}
	}
	return false
}

// from draws one of a pool's eligible relays by weight, or returns nil.
func (d *drawing) from(pool *consensus.Pool, position consensus.Side) *consensus.Seat {
	if d.ranking != nil {
		return d.first(pool, position)
	}
	if pool.Total() == 0 {
		return nil
	}
	for range quickTries {
		if s := pool.At(d.rng.Uint64N(pool.Total())); d.eligible(s) {
			return s
		}
	}
	var chosen *consensus.Seat
	var seen uint64
	for i := range pool.Seats() {
		if s := &pool.Seats()[i]; d.eligible(s) {
			seen += uint64(s.Weight)
			if d.rng.Uint64N(seen) < uint64(s.Weight) {
				chosen = s
			}
		}
	}
	return chosen
}

// fromAnyTier stands in for a tier that has no eligible relay. It takes the
// other tiers equally often, as the growth limit assumes.
func (d *drawing) fromAnyTier() *consensus.Seat {
	for _, tier := range d.rng.Perm(consensus.MaxTiers) {
		if s := d.from(&d.pools.Tiers[tier], consensus.MiddleOnly); s != nil {
			return s
		}
	}
	return nil
}

// legs draws a middle from each tier, then fills the gaps from the other tiers.
// Both ends are told the shares, so these depend on the middles alone: anything
// else would tell one end about the other.
func (d *drawing) legs(c *Choice) {
	ends := d.count
	for tier := MaxLegs - 1; tier >= 0; tier-- {
		if s := d.from(&d.pools.Tiers[tier], consensus.MiddleOnly); s != nil {
			d.take(s)
			c.Middles[tier] = s.Index
		}
	}
	if d.count == len(d.taken) {
		c.Legs, c.Shares = MaxLegs, d.pools.TierShares
		return
	}
	for d.count < len(d.taken) {
		s := d.fromAnyTier()
		if s == nil {
			break
		}
		d.take(s)
	}
	middles := slices.Clone(d.taken[ends:d.count])
	relays := d.relays
	slices.SortFunc(middles, func(a, b consensus.Seat) int {
		x, y := &relays[a.Index], &relays[b.Index]
		return cmp.Or(cmp.Compare(x.Tier, y.Tier), cmp.Compare(x.CapacityKbit, y.CapacityKbit))
	})
	var weights [MaxLegs]uint64
	for i, s := range middles {
		c.Middles[i], weights[i] = s.Index, uint64(s.Weight)
	}
	c.Legs = len(middles)
	consensus.PerMille(c.Shares[:], weights[:])
}

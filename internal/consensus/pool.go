package consensus

import "slices"

// Pool holds the relays that have weight in one position or tier.
type Pool struct {
	relays     []*Relay
	cumulative []uint64
}

// Pools are a document's relays, ready for drawing.
type Pools struct {
	Entries, Exits Pool
	Tiers          [MaxTiers]Pool
}

// Pools returns the document's pools, which the first call builds.
func (d *Document) Pools() *Pools {
	d.poolsOnce.Do(func() {
		for i := range d.Relays {
			r := &d.Relays[i]
			d.pools.Entries.add(r, r.Weight(Entry))
			d.pools.Exits.add(r, r.Weight(Exit))
			d.pools.Tiers[r.Tier].add(r, r.MiddleWeight)
		}
	})
	return &d.pools
}

func (p *Pool) add(r *Relay, weight uint32) {
	if weight > 0 {
		p.cumulative = append(p.cumulative, p.Total()+uint64(weight))
		p.relays = append(p.relays, r)
	}
}

// Relays returns the pool's members. The caller must not change them.
func (p *Pool) Relays() []*Relay { return p.relays }

// Total returns the sum of the members' weights.
func (p *Pool) Total() uint64 {
	if len(p.cumulative) == 0 {
		return 0
	}
	return p.cumulative[len(p.cumulative)-1]
}

// At maps each point below Total to a member, in proportion to its weight.
func (p *Pool) At(point uint64) *Relay {
	i, _ := slices.BinarySearch(p.cumulative, point+1)
	return p.relays[i]
}

// TierSharesOf returns each tier's part of the middle weight, up to the highest
// tier in use. Legs that carry these shares load middles in proportion to weight.
func TierSharesOf(relays []Relay) []uint16 {
	var totals [MaxTiers]uint64
	used := 0
	for i := range relays {
		if r := &relays[i]; r.MiddleWeight > 0 {
			totals[r.Tier] += uint64(r.MiddleWeight)
			used = max(used, int(r.Tier)+1)
		}
	}
	shares := make([]uint16, used)
	PerMille(shares, totals[:used])
	return shares
}

// PerMille fills shares in proportion to amounts, so that they add up to 1000
// and only an amount of zero gets none.
func PerMille(shares []uint16, amounts []uint64) {
	var total uint64
	largest := 0
	for i, amount := range amounts {
		total += amount
		if amount > amounts[largest] {
			largest = i
		}
	}
	clear(shares)
	if total == 0 {
		return
	}
	shares[largest] = 1000
	for i, amount := range amounts {
		if i != largest && amount > 0 {
			shares[i] = uint16(max(1, (amount*1000+total/2)/total))
			shares[largest] -= shares[i]
		}
	}
}

package consensus

import "math/bits"

// Seat is what a draw needs to know of a relay, packed small.
type Seat struct {
	Index int32 // in Document.Relays
	Ties
	Weight uint32
	end    uint64 // the pool's weight up to and including this one
}

// Pool holds the relays that have weight in one position or tier.
type Pool struct {
	seats []Seat
	total uint64
	guide []int32 // for each point>>shift, the first seat that can hold it
	shift int
}

// Pools are a document's relays, ready for drawing.
type Pools struct {
	Entries, Exits Pool
	Heirs          Pool // the entries that have room, by that room
	// StandIns are the entries, each with no more weight than it had before the seed of stand-ins was known.
	StandIns   Pool
	Tiers      [MaxTiers]Pool
	TierShares [MaxTiers]uint16
	// WitnessEnters says that some entry is marked as a witness.
	WitnessEnters bool
}

// Pools returns the document's pools, which the first call builds.
func (d *Document) Pools() *Pools {
	d.poolsOnce.Do(func() {
		p := &d.pools
		for i := range d.Relays {
			r := &d.Relays[i]
			seat := Seat{Index: int32(i), Ties: r.Ties()}
			p.Entries.add(seat, r.Weight(Entry))
			p.WitnessEnters = p.WitnessEnters || r.Weight(Entry) > 0 && r.IsWitness()
			p.Heirs.add(seat, uint32(uint64(r.Weight(Entry))*uint64(r.Room())/100))
			p.StandIns.add(seat, min(r.Weight(Entry), r.StandInWeight))
			p.Exits.add(seat, r.Weight(Exit))
			p.Tiers[r.Tier].add(seat, r.MiddleWeight)
		}
		p.Entries.index()
		p.Heirs.index()
		p.StandIns.index()
		p.Exits.index()
		for tier := range p.Tiers {
			p.Tiers[tier].index()
		}
		copy(p.TierShares[:], TierSharesOf(d.Relays))
	})
	return &d.pools
}

func (p *Pool) add(seat Seat, weight uint32) {
	if weight > 0 {
		p.total += uint64(weight)
		seat.Weight, seat.end = weight, p.total
		p.seats = append(p.seats, seat)
	}
}

func (p *Pool) index() {
	p.shift = bits.Len64(p.total / uint64(4*len(p.seats)+1))
	for i, seat := range p.seats {
		for uint64(len(p.guide))<<p.shift < seat.end {
			p.guide = append(p.guide, int32(i))
		}
	}
}

// Seats returns the pool's members. The caller must not change them.
func (p *Pool) Seats() []Seat { return p.seats }

// Total returns the sum of the members' weights.
func (p *Pool) Total() uint64 { return p.total }

// At maps each point below Total to a member, in proportion to its weight.
func (p *Pool) At(point uint64) *Seat {
	i := p.guide[point>>p.shift]
	for p.seats[i].end <= point {
		i++
	}
	return &p.seats[i]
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

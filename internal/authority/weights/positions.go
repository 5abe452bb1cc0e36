package weights

import (
	"cmp"
	"slices"

	"lanternpost/internal/directory/consensus"
)

// Whole is all of something, in fixed point.
const Whole = 1 << 50

// A slow end keeps endReserve bits a second free. A position gives up at most fullReserves of
// them, so that shares in a large network stay near capacities, and never over mostReservedPercent.
const endReserve, fullReserves, mostReservedPercent = 4_000_000, 10, 13

// slowRule keeps relays under a rate out of their side, slowest first, for as long
// as the side keeps this many relays, and this part of its aim, per mille.
type slowRule struct {
	rate, keep uint64
	relays     int
}

// The first rule may cost a scarce side 3%. The second costs nothing, for it only
// chooses which capacity goes to the middle. A relay's weight dips when it
// changes over, so the rules favour what it has been doing.
var (
	startSlow  = [...]slowRule{{5_000_000, 971, 1}, {20_000_000, 1050, 10}}
	becomeSlow = [...]slowRule{{4_500_000, 976, 1}, {16_000_000, 1200, 10}}
	staySlow   = [...]slowRule{{5_000_000, 966, 1}, {20_000_000, 980, 8}}
)

// Offer is one relay's capacity, to be divided among positions. Rates are bits a second.
type Offer struct {
	Capacity            uint64 // as measured
	Usable              uint64 // the part that is to be loaded; Allocate takes the reserve from it
	WillEnter, WillExit bool
	Established         bool // it has been allocated before
	KeepsClients        bool // it is to stay an entry, however slow
	consensus.Ties
	EntryShare uint64 // of all clients, in parts of Whole; all zero in a new network

	// Allocate reads and updates these.
	Side consensus.Side
	Slow bool

	End, Middle uint64 // the result

	mayGain  bool   // from other exits' headroom
	reserved uint64 // what Allocate has taken from End
}

// Serves returns the relay's side if it is willing to serve there, or MiddleOnly.
func (o *Offer) Serves() consensus.Side {
	if o.Side == consensus.Entry && o.WillEnter || o.Side == consensus.Exit && o.WillExit {
		return o.Side
	}
	return consensus.MiddleOnly
}

// Allocate gives entry, middle and exit equal capacity, as far as the relays allow.
// It leaves up to reserve of a slow end's capacity unloaded.
func Allocate(offers []Offer, reserve uint64) {
	assignSides(offers)
	for side, aim := range aims(offers, false) {
		markSlow(onSide(offers, consensus.Side(side)), aim)
	}
	for i := range offers {
		offers[i].End, offers[i].Middle = 0, offers[i].Usable
	}
	for side, aim := range aims(offers, true) {
		ends := slices.DeleteFunc(onSide(offers, consensus.Side(side)), func(o *Offer) bool { return o.Slow })
		divide(ends, aim)
		keepReserve(ends, reserve)
	}
	countEarlierClients(offers)
}

func onSide(offers []Offer, side consensus.Side) (members []*Offer) {
	for i := range offers {
		if side != consensus.MiddleOnly && offers[i].Serves() == side {
			members = append(members, &offers[i])
		}
	}
	return members
}

// assignSides gives each relay that has no side yet the one that it offers, or,
// largest first, the scarcer of the two.
func assignSides(offers []Offer) {
	var sums [consensus.Exit + 1]uint64
	var either []*Offer
	for i := range offers {
		o := &offers[i]
		switch {
		case o.Side != consensus.MiddleOnly:
		case o.WillEnter && o.WillExit:
			either = append(either, o)
		case o.WillEnter:
			o.Side = consensus.Entry
		case o.WillExit:
			o.Side = consensus.Exit
		}
		sums[o.Serves()] += o.Usable
	}
	slices.SortStableFunc(either, func(a, b *Offer) int { return cmp.Compare(b.Usable, a.Usable) })
	for _, o := range either {
		o.Side = consensus.Exit
		if sums[consensus.Entry] < sums[consensus.Exit] {
			o.Side = consensus.Entry
		}
		sums[o.Side] += o.Usable
	}
}

// aims returns how much of each side's capacity should serve there: a third of
// the network's, or half of what a scarce other side leaves.
func aims(offers []Offer, withoutSlow bool) (aim [consensus.Exit + 1]uint64) {
	var total uint64
	for i := range offers {
		o := &offers[i]
		total += o.Usable
		if side := o.Serves(); side != consensus.MiddleOnly && (!withoutSlow || !o.Slow) {
			aim[side] += o.Usable
		}
	}
	level := (total - min(aim[consensus.Entry], aim[consensus.Exit], total/3)) / 2
	for side := range aim {
		aim[side] = min(aim[side], level)
	}
	return aim
}

// markSlow keeps the slowest relays of a side out of it, because a circuit can
// route round a slow middle but not round a slow end.
func markSlow(side []*Offer, aim uint64) {
	rank := func(o *Offer) uint64 {
		if o.Slow {
			return o.Capacity / 5 * 4
		}
		return o.Capacity
	}
	slices.SortStableFunc(side, func(a, b *Offer) int { return cmp.Compare(rank(a), rank(b)) })
	var left uint64
	for _, o := range side {
		left += o.Usable
	}
	count := len(side)
	for _, o := range side {
		rules := startSlow
		if o.Slow {
			rules = staySlow
		} else if o.Established {
			rules = becomeSlow
		}
		o.Slow = !o.KeepsClients && slices.ContainsFunc(rules[:], func(r slowRule) bool {
			return rank(o) < r.rate && count > r.relays && left-o.Usable > consensus.MulDiv(aim, r.keep, 1000)
		})
		if o.Slow {
			left, count = left-o.Usable, count-1
		}
	}
}

// divide leaves a side with aim, and lends the rest to the middle. A relay that
// is the end of many paths cannot also be their middle, so it lends less: in
// proportion to (1-p)³, where p is its part of the side.
func divide(side []*Offer, aim uint64) {
	var total uint64
	for _, o := range side {
		total += o.Usable
	}
	if total == 0 {
		return
	}
	readiness := make([]uint64, len(side))
	for i, o := range side {
		readiness[i] = o.Usable
		for range 3 {
			readiness[i] = consensus.MulDiv(readiness[i], total-o.Usable, total)
		}
	}
	lend := func(factor uint64) (lent uint64) {
		for i, o := range side {
			o.Middle = min(consensus.MulDiv(readiness[i], factor, Whole), o.Usable*2/3)
			o.End = o.Usable - o.Middle
			lent += o.Middle
		}
		return lent
	}
	var factor uint64 // under 2
	for bit := uint64(Whole); bit > Whole>>20 && aim < total; bit /= 2 {
		if lend(factor+bit) <= total-aim {
			factor += bit
		}
	}
	lend(factor)
}

// keepReserve leaves room on slow ends: a circuit is bound to its ends, and one
// attachment can fill a slow one. It fades out from three to six times its size.
func keepReserve(ends []*Offer, reserve uint64) {
	wanted := func(o *Offer) uint64 { return min(reserve, (6*reserve-min(6*reserve, o.Capacity))/3, o.End/4*3) }
	var total, all uint64
	for _, o := range ends {
		total, all = total+o.End, all+wanted(o)
	}
	allowed := min(all, total/100*mostReservedPercent, fullReserves*reserve)
	for _, o := range ends {
		kept := consensus.MulDiv(wanted(o), allowed, max(all, 1))
		o.End, o.Usable, o.reserved = o.End-kept, o.Usable-kept, kept
	}
}

// countEarlierClients lends the middle what an entry's present clients leave
// free. Clients keep an entry for months, so that can differ from its End.
func countEarlierClients(offers []Offer) {
	var position, known uint64
	// An entry with no End loses its clients to the others.
	entries := slices.DeleteFunc(onSide(offers, consensus.Entry), func(o *Offer) bool { return o.End == 0 })
	for _, o := range entries {
		position += o.End
		known += o.EntryShare
	}
	if known == 0 {
		return
	}
	for _, o := range entries {
		o.Middle = o.Usable - min(o.Usable, consensus.MulDiv(position, o.EntryShare, known))
	}
}

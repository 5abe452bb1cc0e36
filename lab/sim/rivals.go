package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/directory/consensus"
	"lanternpost/lab/sim/spec"
)

// allocator makes documents straight from capacities: the production positions,
// caps and tiers, with no measurement and no growth limit.
type allocator struct {
	world *world
	sides map[int]consensus.Side
	slow  map[int]bool
}

func newAllocator(w *world) allocator {
	return allocator{w, map[int]consensus.Side{}, map[int]bool{}}
}

// document allocates. entryShare gives each relay's part of the clients, if known.
func (a allocator) document(candidates []weights.Candidate, capacity func(*relay) float64, entryShare []float64) *consensus.Document {
	w := a.world
	offers := make([]weights.Offer, len(candidates))
	for i, c := range candidates {
		r := w.relays[indexOf(c.ID)]
		rate := uint64(min(capacity(r), consensus.MaxWeight*1000))
		offers[i] = weights.Offer{Capacity: rate, Usable: rate, WillEnter: c.WillEnter, WillExit: c.WillExit, Side: a.sides[r.index]}
		offers[i].Slow, offers[i].Established = a.slow[r.index]
		line := c.Line(w.subnetRule)
		offers[i].Ties = line.Ties()
		if r.index < len(entryShare) {
			offers[i].EntryShare = uint64(entryShare[r.index] * weights.Whole)
		}
	}
	weights.Allocate(offers, 0)
	weights.Cap(offers)
	doc := &consensus.Document{Epoch: uint64(w.epoch), Start: w.start(), Length: time.Duration(w.spec.Epoch)}
	for i, o := range offers {
		c := candidates[i]
		a.sides[int(indexOf(c.ID))], a.slow[int(indexOf(c.ID))] = o.Side, o.Slow
		doc.Relays = append(doc.Relays, consensus.Relay{
			ID: c.ID, OnionKey: c.OnionKey, Addr: c.Addr, Addr6: c.Addr6, Subnet: o.Subnet, Side: o.Side,
			CapacityKbit: uint32(o.Capacity / 1000), EndWeight: uint32(o.End / 1000), MiddleWeight: uint32(o.Middle / 1000),
		})
	}
	consensus.SortRelays(doc.Relays)
	weights.CutTiers(doc.Relays, [consensus.MaxTiers]uint16(w.spec.TierShares))
	doc.TierShares = consensus.TierSharesOf(doc.Relays)
	return doc
}

// oracle knows, at once and exactly, which relays run and what each can carry.
type oracle struct {
	allocator
	entryShare []float64
}

func (o *oracle) publish([]weights.Candidate) (*consensus.Document, error) {
	return o.document(o.world.candidates(), (*relay).trueCapacity, o.entryShare), nil
}

func (o *oracle) watch(t *traffic) { o.entryShare = t.entryShare }

// judge returns the oracle's answer for the sides that another policy has assigned.
func (o *oracle) judge(doc *consensus.Document) *consensus.Document {
	for _, r := range doc.Relays {
		o.sides[int(indexOf(r.ID))] = r.Side
	}
	ideal, _ := o.publish(nil)
	return ideal
}

// spare is the authorities, voting what the last epoch's traffic left free.
type spare struct {
	*authorities
	last *traffic
}

func (s *spare) publish(candidates []weights.Candidate) (*consensus.Document, error) {
	in := s.votes(candidates)
	for _, vote := range in.Votes {
		for i := range vote.Reports {
			if r := &vote.Reports[i]; s.last != nil {
				relay := indexOf(r.ID)
				r.CapacityKbit -= min(uint32((s.last.asEnd[relay]+s.last.asMiddle[relay])/1000), r.CapacityKbit-r.CapacityKbit/50)
			}
		}
	}
	return s.decide(in)
}

func (s *spare) watch(t *traffic) {
	s.authorities.watch(t)
	s.last = t
}

const (
	// A scanner's stream is also limited by its other hop, to about this rate.
	torStreamRate = 3e6
	// A relay's busiest ten seconds are this much above its mean load.
	torBurst    = 1.5
	torNewcomer = 160e3
	torMemory   = 5 * day
)

// torflow models Tor's rule: the peak traffic that a relay says it has seen,
// times its stream speed over the network's mean.
type torflow struct {
	allocator
	rng         *rand.Rand
	peak, speed map[*relay]float64
}

func newTorflow(w *world, seed uint64) *torflow {
	t := &torflow{newAllocator(w), rand.New(rand.NewPCG(seed, 2)), map[*relay]float64{}, map[*relay]float64{}}
	for _, r := range w.relays {
		t.peak[r], t.speed[r] = min(r.link.capacity, float64(r.Bandwidth)), streamSpeed(r.link.capacity*(1-min(w.spec.Demand.Load, 0.9)))
	}
	return t
}

func streamSpeed(spare float64) float64 { return 1 / (1/spare + 1/torStreamRate) }

func (t *torflow) publish(candidates []weights.Candidate) (*consensus.Document, error) {
	var mean float64
	for _, c := range candidates {
		mean += t.speed[t.world.relays[indexOf(c.ID)]] / float64(len(candidates))
	}
	return t.document(candidates, func(r *relay) float64 {
		reported := max(t.peak[r], torNewcomer)
		if r.attacker != honest {
			reported = float64(r.Bandwidth)
		}
		return reported * t.speed[r] / mean
	}, nil), nil
}

func (t *torflow) watch(traffic *traffic) {
	w := t.world
	fade := w.chance(float64(torMemory))
	for _, r := range w.relays {
		if !w.up(r) {
			continue
		}
		l := r.link
		spare := max(l.capacity-traffic.onLink[l.index]-l.flood, l.capacity/50)
		if r.attacker != honest && w.spec.Attackers[r.attacker].Kind == spec.ProbeOnly {
			spare = l.capacity
		}
		speed := streamSpeed(spare) * math.Exp(w.spec.Measurement.Noise*t.rng.NormFloat64())
		if earlier, known := t.speed[r]; known {
			speed = earlier + (speed-earlier)*min(1, 2*fade)
		}
		t.speed[r] = speed
		t.peak[r] = max(t.peak[r]*(1-fade), min(l.capacity, torBurst*traffic.onLink[l.index]))
	}
}

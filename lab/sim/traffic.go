package sim

import "lanternpost/internal/circuit/split"

// splitRounds is how often senders adapt their split to what the legs deliver.
const splitRounds = 2

// traffic is the load that one epoch's circuits offer, in bits a second.
type traffic struct {
	world           *world
	circuits        []circuit
	entryShare      []float64
	asEnd, asMiddle []float64 // by relay
	onLink          []float64 // by link
	onTrunk         []float64 // by trunk
	served          []float64 // by relay: the chance that it carries new bulk in time
	dealer          dealer
}

func newTraffic(w *world, circuits []circuit, entryShare []float64) *traffic {
	t := &traffic{
		world: w, circuits: circuits, entryShare: entryShare, dealer: dealer{},
		asEnd: make([]float64, len(w.relays)), asMiddle: make([]float64, len(w.relays)), onLink: make([]float64, len(w.links)),
	}
	for i := range circuits {
		if c := &circuits[i]; c.exit != none {
			t.asEnd[c.entry] += float64(c.rate)
			t.asEnd[c.exit] += float64(c.rate)
		}
	}
	// delivers is the part of its published share that a middle's legs carry.
	delivers := make([]float64, len(w.relays))
	for i := range delivers {
		delivers[i] = 1
	}
	t.split(delivers)
	// A relay turns circuits away by what they ask of it, before they adapt.
	t.served = make([]float64, len(w.relays))
	for i, r := range w.relays {
		if w.up(r) {
			t.served[i] = 1 / max(1, t.use(r))
		}
	}
	for range splitRounds {
		for i, r := range w.relays {
			if use := t.use(r); use > 1 && t.asMiddle[i] > 0 {
				excess := (1 - 1/use) * t.onLink[r.link.index] / float64(r.link.identities)
				delivers[i] *= max(1/use/2, 1-excess/t.asMiddle[i])
			}
		}
		t.split(delivers)
	}
	return t
}

// dealer remembers how the production splitter deals cells under each set of weights.
type dealer map[[split.Legs]int]*[split.Legs]float64

func (d dealer) parts(weights [split.Legs]int) *[split.Legs]float64 {
	const cells = 1000
	if d[weights] == nil {
		var splitter split.Splitter
		var parts [split.Legs]float64
		for range cells {
			slot := splitter.Peek(weights)
			splitter.Deal(weights, slot)
			parts[slot] += 1.0 / cells
		}
		d[weights] = &parts
	}
	return d[weights]
}

func (t *traffic) split(delivers []float64) {
	eighths := make([]uint8, len(delivers))
	for i, part := range delivers {
		eighths[i] = uint8(max(1, 8*part))
	}
	clear(t.asMiddle)
	var last [split.Legs]int
	var parts *[split.Legs]float64
	for i := range t.circuits {
		c := &t.circuits[i]
		if c.exit == none {
			continue
		}
		var weights [split.Legs]int
		for leg, middle := range c.middles[:c.legs] {
			weights[leg] = int(c.shares[leg]) * int(eighths[middle])
		}
		if weights != last {
			last, parts = weights, t.dealer.parts(weights)
		}
		for leg, middle := range c.middles[:c.legs] {
			t.asMiddle[middle] += float64(c.rate) * parts[leg]
		}
	}
	clear(t.onLink)
	for i, r := range t.world.relays {
		t.onLink[r.link.index] += t.asEnd[i] + t.asMiddle[i]
	}
	t.onTrunk = make([]float64, len(t.world.trunks))
	for i, l := range t.world.links {
		if l.trunk != nil {
			t.onTrunk[l.trunk.index] += t.onLink[i]
		}
	}
}

// use is the load offered to a relay's link, over what it can give users.
func (t *traffic) use(r *relay) float64 {
	l := r.link
	use := (t.onLink[l.index] + l.flood) / (l.capacity * l.forUsers)
	if l.trunk != nil {
		return max(use, t.onTrunk[l.trunk.index]/l.trunk.capacity)
	}
	return use
}

// chat is the part of a relay's load that goes first.
func (t *traffic) chat(r *relay) float64 {
	return (t.asEnd[r.index] + t.asMiddle[r.index]) * t.world.spec.Demand.ChatShare
}

// carries is the chance that a relay carries a new circuit's data in time.
func (t *traffic) carries(r *relay, bulk bool) float64 {
	odds := t.served[r.index]
	if !bulk && r.link.flood == 0 {
		odds = min(1, odds/max(t.world.spec.Demand.ChatShare, 0.001))
	}
	return odds * (1 - t.world.starves(r, bulk))
}

package sim

import "lanternpost/internal/path"

// splitRounds is how often senders adapt their split to what the legs deliver.
const splitRounds = 2

// traffic is the load that one epoch's circuits offer, in bits a second.
type traffic struct {
	world           *world
	circuits        []circuit
	entryShare      []float64
	asEnd, asMiddle []float64 // by relay
	onLink          []float64 // by link
}

func newTraffic(w *world, circuits []circuit, entryShare []float64) *traffic {
	t := &traffic{
		world: w, circuits: circuits, entryShare: entryShare,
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

func (t *traffic) split(delivers []float64) {
	clear(t.asMiddle)
	for i := range t.circuits {
		c := &t.circuits[i]
		if c.exit == none {
			continue
		}
		var parts [path.MaxLegs]float64
		var sum float64
		for leg, middle := range c.middles[:c.legs] {
			parts[leg] = float64(c.shares[leg]) * delivers[middle]
			sum += parts[leg]
		}
		for leg, middle := range c.middles[:c.legs] {
			t.asMiddle[middle] += float64(c.rate) * parts[leg] / sum
		}
	}
	clear(t.onLink)
	for i, r := range t.world.relays {
		t.onLink[r.link.index] += t.asEnd[i] + t.asMiddle[i]
	}
}

// use is the load offered to a relay's link, over what it can give users.
func (t *traffic) use(r *relay) float64 {
	l := r.link
	return (t.onLink[l.index] + l.flood) / (l.capacity * l.forUsers)
}

// served is the chance that a relay takes a new circuit in time.
func (t *traffic) served(r *relay) float64 {
	if !t.world.up(r) {
		return 0
	}
	return 1 / max(1, t.use(r))
}

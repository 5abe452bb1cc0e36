package sim

import (
	"math"
	"math/rand/v2"
	"time"

	"lanternpost/internal/consensus"
	"lanternpost/internal/keys"
	"lanternpost/internal/path"
)

const none = -1

// circuit is one client's traffic. Relays are named by index.
type circuit struct {
	entry, exit int32 // exit is none while it has no working path
	middles     [path.MaxLegs]int32
	shares      [path.MaxLegs]uint16
	legs        uint8
	rate        float32
}

// clients draws paths with the production code, as the real client does.
type clients struct {
	world      *world
	rng        *rand.Rand
	circuits   []circuit
	rates      []float32 // quantiles of a circuit's rate, with a mean of 1
	entryShare []float64 // expected, by relay

	doc    *consensus.Document
	listed []*consensus.Relay // by relay; nil unless it is listed and running
}

func newClients(w *world, seed uint64) *clients {
	d := w.spec.Demand
	c := &clients{world: w, rng: rand.New(rand.NewPCG(seed, 3)), circuits: make([]circuit, d.Circuits), rates: make([]float32, 1<<13)}
	for i := range c.circuits {
		c.circuits[i] = circuit{entry: none, exit: none}
	}
	var mean float32
	for i := range c.rates {
		c.rates[i] = float32(min(math.Pow((float64(i)+0.5)/float64(len(c.rates)), -1/d.Tail), d.Heaviest))
		mean += c.rates[i] / float32(len(c.rates))
	}
	for i := range c.rates {
		c.rates[i] /= mean
	}
	return c
}

// renew redraws what has expired or broken in an epoch, and returns the open circuits.
func (c *clients) renew(doc *consensus.Document) []circuit {
	w := c.world
	c.doc, c.listed = doc, make([]*consensus.Relay, len(w.relays))
	for i := range doc.Relays {
		if index := indexOf(doc.Relays[i].ID); w.up(w.relays[index]) {
			c.listed[index] = &doc.Relays[i]
		}
	}
	entryExpires, pathExpires := w.chance(float64(w.spec.Demand.EntryLifetime)), w.chance(float64(w.spec.Demand.CircuitLifetime))
	c.expectEntries(entryExpires)
	open, rate := w.demand()
	for i := range c.circuits {
		circuit := &c.circuits[i]
		if circuit.entry == none || c.listed[circuit.entry] == nil || c.rng.Float64() < entryExpires {
			circuit.entry, circuit.exit = c.drawEntry(), none
		}
		if i >= open || circuit.entry == none {
			circuit.exit = none
			continue
		}
		if c.rng.Float64() < pathExpires || !c.works(circuit) {
			c.drawPath(circuit)
		}
		circuit.rate = float32(rate) * c.rates[c.rng.IntN(len(c.rates))]
	}
	return c.circuits[:open]
}

func (c *clients) works(circuit *circuit) bool {
	for _, middle := range circuit.middles[:circuit.legs] {
		if c.listed[middle] == nil {
			return false
		}
	}
	return circuit.exit != none && c.listed[circuit.exit] != nil
}

// expectEntries follows each entry's expected part of the clients.
func (c *clients) expectEntries(expires float64) {
	shares, drawing, total := make([]float64, len(c.listed)), 1.0, 0.0
	for i, r := range c.listed {
		if r == nil {
			continue
		}
		if i < len(c.entryShare) {
			shares[i] = c.entryShare[i] * (1 - expires)
		}
		drawing -= shares[i]
		total += float64(r.Weight(consensus.Entry))
	}
	for i, r := range c.listed {
		if r != nil && total > 0 {
			shares[i] += drawing * float64(r.Weight(consensus.Entry)) / total
		}
	}
	c.entryShare = shares
}

func (c *clients) drawEntry() int32 {
	for range path.RedrawBurst + 1 {
		entry, err := path.DrawEntry(c.doc, c.rng)
		if err == nil && c.listed[indexOf(entry.ID)] != nil {
			return indexOf(entry.ID)
		}
	}
	return none
}

// drawPath keeps the entry, and tries exits for as long as the redraw budget
// allows within a circuit's lifetime.
func (c *clients) drawPath(circuit *circuit) {
	w := c.world
	circuit.exit = none
	var budget path.Budget
	var failed []keys.ID
	var now time.Time
	for end := now.Add(time.Duration(w.spec.Demand.CircuitLifetime)); now.Before(end); {
		p, err := path.Draw(c.doc, *c.listed[circuit.entry], c.rng, failed...)
		if err != nil {
			return
		}
		if exit := indexOf(p.Exit.ID); c.accepts(w.relays[circuit.entry], w.relays[exit]) {
			c.useMiddles(circuit, p)
			if circuit.legs > 0 {
				circuit.exit = exit
			}
			return
		}
		failed = append(failed, p.Exit.ID)
		now = budget.NextAt(now)
		budget.Spend(now)
	}
}

func (c *clients) accepts(entry, exit *relay) bool {
	if !c.world.up(exit) || exit.link.flood > 0 {
		return false
	}
	odds := c.world.stallOdds(entry, exit)
	return odds == 0 || c.rng.Float64() >= odds
}

// useMiddles keeps the exit, and replaces the middles that are down.
func (c *clients) useMiddles(circuit *circuit, p path.Path) {
	var budget path.Budget
	circuit.legs = 0
	for i := range p.Legs {
		leg := &p.Legs[i]
		for c.listed[indexOf(leg.Middle.ID)] == nil && budget.Spend(c.doc.Start) {
			if middle, err := path.ReplaceMiddle(c.doc, p, i, c.rng); err == nil {
				leg.Middle = middle
			}
		}
		if middle := indexOf(leg.Middle.ID); c.listed[middle] != nil {
			circuit.middles[circuit.legs], circuit.shares[circuit.legs] = middle, leg.Share
			circuit.legs++
		}
	}
}

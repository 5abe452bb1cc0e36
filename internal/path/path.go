// Package path draws a circuit's relays from the published weights, and from
// nothing else.
package path

import (
	"errors"
	"math/rand/v2"
	"slices"

	"lanternpost/internal/consensus"
	"lanternpost/internal/keys"
)

// MaxLegs is how many middles a path has, if the network has that many.
const MaxLegs = consensus.MaxTiers

// ErrNoRelay means that the consensus lists no relay that can fill a position.
var ErrNoRelay = errors.New("no eligible relay")

// Path is the relays of a circuit. No two of them are related.
type Path struct {
	Entry, Exit consensus.Relay
	Legs        []Leg // 1 to MaxLegs, slowest tier first
}

// Leg is one middle and its part of the traffic.
type Leg struct {
	Middle consensus.Relay
	Share  uint16 // per mille
}

// DrawEntry draws an entry that is not in avoid.
func DrawEntry(doc *consensus.Document, rng *rand.Rand, avoid ...keys.ID) (consensus.Relay, error) {
	d := drawing{pools: doc.Pools(), rng: rng, avoid: avoid}
	return found(d.from(&d.pools.Entries, consensus.Entry))
}

// Draw draws an exit and middles, none of them in avoid, to go with entry.
func Draw(doc *consensus.Document, entry consensus.Relay, rng *rand.Rand, avoid ...keys.ID) (Path, error) {
	// In a very small network an exit can rule out every middle. Try the others then.
	for {
		d := drawing{pools: doc.Pools(), rng: rng, avoid: avoid}
		d.take(&entry)
		exit := d.from(&d.pools.Exits, consensus.Exit)
		if exit == nil {
			return Path{}, ErrNoRelay
		}
		d.take(exit)
		if legs := d.legs(); len(legs) > 0 {
			return Path{Entry: entry, Exit: *exit, Legs: legs}, nil
		}
		avoid = append(slices.Clip(avoid), exit.ID)
	}
}

// ReplaceMiddle draws another middle for one leg, from the same tier if it can.
func ReplaceMiddle(doc *consensus.Document, p Path, leg int, rng *rand.Rand, avoid ...keys.ID) (consensus.Relay, error) {
	old := &p.Legs[leg].Middle
	d := drawing{pools: doc.Pools(), rng: rng, avoid: append(slices.Clip(avoid), old.ID)}
	d.take(&p.Entry)
	d.take(&p.Exit)
	for i := range p.Legs {
		if i != leg {
			d.take(&p.Legs[i].Middle)
		}
	}
	middle := d.from(&d.pools.Tiers[old.Tier], consensus.MiddleOnly)
	if middle == nil {
		middle = d.fromAnyTier()
	}
	return found(middle)
}

func found(r *consensus.Relay) (consensus.Relay, error) {
	if r == nil {
		return consensus.Relay{}, ErrNoRelay
	}
	return *r, nil
}

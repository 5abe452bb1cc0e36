// Package path draws a circuit's relays from the published weights, and from
// nothing else.
package path

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// MaxLegs is how many middles a path has, if the network has that many.
const MaxLegs = consensus.MaxTiers

// EntryAbsence is how long a user waits for a first entry that the consensus does not list.
const EntryAbsence = 24 * time.Hour

// ErrNoRelay means that the consensus lists no relay that can fill a position.
var ErrNoRelay = errors.New("no eligible relay")

// Path is the relays of a circuit. No two of them are related.
type Path struct {
	Entry, Exit consensus.Relay
	Legs        []Leg // 1 to MaxLegs, slowest tier first
	// FormerEntries include those that carried only a test leg. No relay may be in both lists, or it would know the client and the exit.
	FormerEntries, FormerMiddles Past
}

// MayEnter reports whether an entry is unrelated to the exit, and to every relay that was ever one of the middles.
func (p *Path) MayEnter(doc *consensus.Document, entry *consensus.Relay) bool {
	var present Past
	present.Add(&p.Exit)
	for i := range p.Legs {
		present.Add(&p.Legs[i].Middle)
	}
	return !present.Relates(doc, entry) && !p.FormerMiddles.Relates(doc, entry)
}

// Leg is one middle and its part of the traffic.
type Leg struct {
	Middle consensus.Relay
	Share  uint16 // per mille
	// Standby says that the middle stands in for one that failed, so the entry has had a say in it.
	Standby bool
}

// Choice is the rest of a path from an entry, as indexes of Document.Relays. It
// suits callers that draw by the million.
type Choice struct {
	Exit    int32
	Legs    int
	Middles [MaxLegs]int32
	Shares  [MaxLegs]uint16
}

// Path copies the chosen relays out of the document.
func (c *Choice) Path(doc *consensus.Document, entry *consensus.Relay) Path {
	legs := make([]Leg, c.Legs)
	for i := range legs {
		legs[i].Middle, legs[i].Share = doc.Relays[c.Middles[i]], c.Shares[i]
	}
	return Path{Entry: *entry, Exit: doc.Relays[c.Exit], Legs: legs}
}

// DrawEntry draws an entry that is not in avoid.
func DrawEntry(doc *consensus.Document, rng *rand.Rand, avoid ...keys.ID) (consensus.Relay, error) {
	return newDrawing(doc, rng, avoid).entry()
}

// DrawHeir draws an entry for a user whose first has been unlisted for EntryAbsence.
func DrawHeir(doc *consensus.Document, rng *rand.Rand) (consensus.Relay, error) {
	return newDrawing(doc, rng, nil).heir()
}

func (d drawing) heir() (consensus.Relay, error) {
	return d.found(d.from(&d.pools.Heirs, consensus.Entry))
}

func (d drawing) entry() (consensus.Relay, error) {
	return d.found(d.from(&d.pools.Entries, consensus.Entry))
}

// Draw draws an exit and middles, none of them in avoid, to go with entry.
func Draw(doc *consensus.Document, entry consensus.Relay, rng *rand.Rand, avoid ...keys.ID) (Path, error) {
	return newDrawing(doc, rng, avoid).path(doc, entry)
}

func (d drawing) path(doc *consensus.Document, entry consensus.Relay) (Path, error) {
	choice, err := d.choose(SeatOf(doc, &entry))
	if err != nil {
		return Path{}, err
	}
	return choice.Path(doc, &entry), nil
}

// SeatOf describes a relay, which may come from another document, for Choose.
func SeatOf(doc *consensus.Document, r *consensus.Relay) consensus.Seat {
	index := doc.Index(r.ID)
	if index >= 0 {
		r = &doc.Relays[index]
	}
	return consensus.Seat{Index: index, Ties: r.Ties()}
}

// Choose is Draw without the copying.
func Choose(doc *consensus.Document, entry consensus.Seat, rng *rand.Rand, avoid ...keys.ID) (Choice, error) {
	return newDrawing(doc, rng, avoid).choose(entry)
}

func (d drawing) choose(entry consensus.Seat) (Choice, error) {
	avoid := d.avoid
	// In a very small network an exit can rule out every middle. Try the others then.
	for badExits := avoid; ; {
		d.count, d.avoid = 0, badExits
		d.take(&entry)
		exit := d.from(&d.pools.Exits, consensus.Exit)
		if exit == nil {
			return Choice{}, ErrNoRelay
		}
		d.take(exit)
		if d.ranking != nil {
			d.ranking.exit = d.relays[exit.Index].ID
		}
		d.avoid = avoid
		choice := Choice{Exit: exit.Index}
		d.legs(&choice)
		if choice.Legs > 0 {
			return choice, nil
		}
		badExits = append(slices.Clip(badExits), d.relays[exit.Index].ID)
	}
}

// ReplaceMiddle draws another middle for one leg, from the same tier if it can.
func ReplaceMiddle(doc *consensus.Document, p Path, leg int, rng *rand.Rand, avoid ...keys.ID) (consensus.Relay, error) {
	return newDrawing(doc, rng, avoid).replacement(doc, p, leg)
}

func (d drawing) replacement(doc *consensus.Document, p Path, leg int) (consensus.Relay, error) {
	old := &p.Legs[leg].Middle
	d.avoid = append(slices.Clip(d.avoid), old.ID)
	staying := []*consensus.Relay{&p.Entry, &p.Exit}
	for i := range p.Legs {
		if i != leg {
			staying = append(staying, &p.Legs[i].Middle)
		}
	}
	for _, r := range staying {
		seat := SeatOf(doc, r)
		d.take(&seat)
	}
	middle := d.from(&d.pools.Tiers[old.Tier], consensus.MiddleOnly)
	if middle == nil {
		middle = d.fromAnyTier()
	}
	return d.found(middle)
}

package history

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// growthLimit is stated here again, so that the check shares nothing with the code it checks.
const growthLimit = 1.25 * (1 + 1e-9)

// Epoch is what clients and observers saw of one epoch.
type Epoch struct {
	Start time.Time `json:"start"`
	// FirstHeld is when an observer first had it in force. It is well after Start only
	// if the authorities signed late, and an unsigned document supersedes nothing.
	FirstHeld time.Time `json:"first_held,omitzero"`
	// Hashes holds each document that anyone held for the epoch.
	Hashes []string `json:"hashes"`
	// LastBuild is when the last circuit that was built on it was dialled.
	LastBuild time.Time `json:"last_build,omitzero"`
	// Compared says that an observer held this document and its parent.
	Compared bool `json:"compared,omitempty"`
}

func (e *Epoch) began() time.Time {
	if e.FirstHeld.After(e.Start) {
		return e.FirstHeld
	}
	return e.Start
}

// Directory is the history of the consensus.
type Directory struct {
	Epochs map[uint64]*Epoch `json:"epochs"`
	// Grown is found on the way, since whole documents are too large to keep.
	Grown []Violation `json:"grown,omitempty"`
}

// NewDirectory returns an empty history.
func NewDirectory() *Directory { return &Directory{Epochs: map[uint64]*Epoch{}} }

// Add adds what one party saw of an epoch.
func (d *Directory) Add(number uint64, seen Epoch) {
	e := d.Epochs[number]
	if e == nil {
		e = &Epoch{}
		d.Epochs[number] = e
	}
	if e.Start.IsZero() {
		e.Start = seen.Start
	}
	if e.FirstHeld.IsZero() || !seen.FirstHeld.IsZero() && seen.FirstHeld.Before(e.FirstHeld) {
		e.FirstHeld = seen.FirstHeld
	}
	if seen.LastBuild.After(e.LastBuild) {
		e.LastBuild = seen.LastBuild
	}
	e.Hashes = append(e.Hashes, seen.Hashes...)
	slices.Sort(e.Hashes)
	e.Hashes, e.Compared = slices.Compact(e.Hashes), e.Compared || seen.Compared
}

// Observe adds a document, given the one that the same observer held before, if any.
func (d *Directory) Observe(before, doc *consensus.Document) {
	successive := before != nil && before.Epoch+1 == doc.Epoch
	d.Add(doc.Epoch, Epoch{Start: doc.Start, Hashes: []string{Fingerprint(doc)}, Compared: successive})
	if !successive {
		return
	}
	for _, position := range []consensus.Side{consensus.Entry, consensus.MiddleOnly, consensus.Exit} {
		if n := overgrown(weightsOf(before, position), weightsOf(doc, position)); n > 0 {
			d.Grown = append(d.Grown, Violation{Growth, n, fmt.Sprintf("epoch %d, as %v", doc.Epoch, position)})
		}
	}
}

// Fingerprint is how a history names a document.
func Fingerprint(doc *consensus.Document) string {
	hash := doc.Hash()
	return fmt.Sprintf("%x", hash[:8])
}

// Merge adds what another machine saw.
func (d *Directory) Merge(other *Directory) {
	for number, seen := range other.Epochs {
		d.Add(number, *seen)
	}
	for _, v := range other.Grown {
		if !slices.Contains(d.Grown, v) {
			d.Grown = append(d.Grown, v)
		}
	}
}

// Check returns the broken promises. A build may name an epoch until overlap after its successor begins.
func (d *Directory) Check(overlap time.Duration) []Violation {
	found := slices.Clone(d.Grown)
	for _, number := range slices.Sorted(maps.Keys(d.Epochs)) {
		e, next := d.Epochs[number], d.Epochs[number+1]
		if len(e.Hashes) > 1 {
			found = append(found, Violation{Fork, len(e.Hashes), fmt.Sprintf("epoch %d: %v", number, e.Hashes)})
		}
		if next == nil || next.Start.IsZero() {
			continue
		}
		if late := e.LastBuild.Sub(next.began()); late > overlap {
			found = append(found, Violation{StaleBuild, 1, fmt.Sprintf("epoch %d, %v after the next began", number, late)})
		}
	}
	return found
}

type weighed struct {
	weight float64
	tier   uint8
}

func weightsOf(doc *consensus.Document, position consensus.Side) map[keys.ID]weighed {
	all := map[keys.ID]weighed{}
	for i := range doc.Relays {
		r := &doc.Relays[i]
		w := weighed{weight: float64(r.Weight(position))}
		if position == consensus.MiddleOnly {
			w.tier = r.Tier
		}
		if w.weight > 0 {
			all[r.ID] = w
		}
	}
	return all
}

// overgrown counts the relays whose weight, share or odds of a seat rose past the
// limit, among those usable in both epochs.
func overgrown(before, after map[keys.ID]weighed) (n int) {
	old, now := standings(before, after), standings(after, before)
	for id, was := range old {
		if is := now[id]; is[0] > was[0]*growthLimit || is[1] > was[1]*growthLimit || is[2] > was[2]*growthLimit {
			n++
		}
	}
	return n
}

func standings(relays, alsoIn map[keys.ID]weighed) map[keys.ID][3]float64 {
	relays = maps.Clone(relays)
	maps.DeleteFunc(relays, func(id keys.ID, _ weighed) bool { return alsoIn[id].weight == 0 })
	total, tiers := 0.0, map[uint8]float64{}
	for _, r := range relays {
		total += r.weight
		tiers[r.tier] += r.weight
	}
	all := map[keys.ID][3]float64{}
	for id, r := range relays {
		all[id] = [3]float64{r.weight, r.weight / total, r.weight / tiers[r.tier] / float64(len(tiers))}
	}
	return all
}

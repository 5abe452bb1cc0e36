package path

import (
	"fmt"
	"slices"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// StandInPlaces is the length of a list of stand-ins. More would spread the users of a dead
// entry wider, and fewer would have each user meet fewer entries. See journal/stand-ins.md.
const StandInPlaces = 8

// StandIns is the list of entries that stand in for one first entry. It follows from the consensus
// alone, so it is the same for all that entry's users. Each place on it is a draw of its own,
// by weights that were fixed before the seed was known, so no choice of identity can win one.
type StandIns struct {
	doc    *consensus.Document
	first  keys.ID
	secret crypt.Secret
}

// StandInsOf returns an entry's list. An entry that is newer than the seed, or has more than doubled since,
// may have been picked for a list of accomplices. All such entries share one list.
func StandInsOf(doc *consensus.Document, first *consensus.Relay) StandIns {
	seed, label := doc.StandInSeed, "stand-ins of "+first.ID.String()
	if seed == [32]byte{} { // until the first is drawn, use what no relay could know when it chose its identity
		seed = doc.Hash()
	} else if first.StandInWeight == 0 || first.EndWeight > 2*first.StandInWeight {
		label = "stand-ins of newcomers"
	}
	return StandIns{doc, first.ID, crypt.Secret(seed).Derive(label)}
}

// From returns different entries from count places in a row. The list is a ring.
func (s StandIns) From(place, count int) (entries []consensus.Relay) {
	var taken []keys.ID
	for i := range count {
		if r, err := s.draw(fmt.Sprint("place ", (place+i)%StandInPlaces), nil, taken); err == nil {
			entries, taken = append(entries, r), append(taken, r.ID)
		}
	}
	return entries
}

// Spare returns the first entry that fits, by one more draw. It is for networks that reach few entries.
func (s StandIns) Spare(fits func(*consensus.Relay) bool) (consensus.Relay, error) {
	return s.draw("spare", fits, nil)
}

// draw takes an entry that is newer than the seed only if no other will do.
func (s StandIns) draw(label string, fits func(*consensus.Relay) bool, avoid []keys.ID) (consensus.Relay, error) {
	d := NewSeed(s.secret.Derive(label)).drawing(s.doc, append(slices.Clip(avoid), s.first))
	d.fits = fits
	if seat := d.from(&d.pools.StandIns, consensus.Entry); seat != nil {
		return d.found(seat)
	}
	return d.entry()
}

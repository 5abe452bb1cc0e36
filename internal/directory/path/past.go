package path

import (
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// Past is the relays that have had one place in a path. It keeps their ties, since a consensus may stop listing them.
type Past []pastRelay

type pastRelay struct {
	id   keys.ID
	ties consensus.Ties
}

// Add notes a relay.
func (p *Past) Add(r *consensus.Relay) {
	if held := (pastRelay{r.ID, r.Ties()}); !slices.Contains(*p, held) {
		*p = append(*p, held)
	}
}

// Relates reports whether r is one of them, or shares a family or a subnet with one, as it was then or is in doc.
func (p Past) Relates(doc *consensus.Document, r *consensus.Relay) bool {
	return slices.ContainsFunc(p, func(held pastRelay) bool {
		listed := doc.Lookup(held.id)
		return held.id == r.ID || held.ties.Shared(r.Ties()) || listed != nil && listed.Related(r)
	})
}

func (p Past) seats(doc *consensus.Document) (seats []consensus.Seat) {
	for _, held := range p {
		index := doc.Index(held.id)
		seats = append(seats, consensus.Seat{Index: index, Ties: held.ties})
		if index >= 0 && doc.Relays[index].Ties() != held.ties {
			seats = append(seats, consensus.Seat{Index: index, Ties: doc.Relays[index].Ties()})
		}
	}
	return seats
}

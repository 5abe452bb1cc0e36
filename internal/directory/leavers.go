package directory

import (
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
)

// LeaverMemory is the least time for which a tracker still finds a relay that the consensus has left out, however
// short the epochs are. It is a circuit's lease, so a silence that a circuit outlasts does not make its relays strangers.
const LeaverMemory = 5 * time.Minute

// leavers are the relays that one consensus was the first to leave out.
type leavers struct {
	lines *consensus.Document // has nothing else
	until time.Time
}

// leaversAt returns those of v that are still remembered, after doc's own.
func (v *view) leaversAt(doc *consensus.Document, now time.Time) []leavers {
	kept := slices.DeleteFunc(slices.Clone(v.leavers), func(l leavers) bool { return l.until.Before(now) })
	before := v.newest().document()
	if before == nil || doc.Start.Add(LeaverMemory).Before(now) {
		return kept
	}
	var left []consensus.Relay
	for _, line := range before.Relays {
		if doc.Lookup(line.ID) == nil {
			left = append(left, line)
		}
	}
	if left == nil {
		return kept
	}
	return slices.Insert(kept, 0, leavers{&consensus.Document{Relays: left}, doc.Start.Add(LeaverMemory)})
}

package directory

import (
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

// An exit that has left the consensus may still run, and hold circuits that need new legs. So relays remember it.
const departedMemory, mostDeparted = 30 * 24 * time.Hour, 4096

type departure struct {
	exit consensus.Relay
	at   time.Time
}

// departures returns those of v, oldest first, and the exits that doc is the first to leave out.
func (v *view) departures(doc *consensus.Document) (all []departure) {
	for _, d := range v.departed {
		if doc.Start.Sub(d.at) < departedMemory && doc.Lookup(d.exit.ID) == nil {
			all = append(all, d)
		}
	}
	if before := v.newest().document(); before != nil {
		for _, line := range before.Relays {
			if line.Side == consensus.Exit && doc.Lookup(line.ID) == nil {
				all = append(all, departure{line, doc.Start})
			}
		}
	}
	return all[max(len(all)-mostDeparted, 0):]
}

// DepartedExit finds an exit that has left the consensus while a relay's tracker ran. It never blocks.
func (t *Tracker) DepartedExit(id keys.ID) *consensus.Relay {
	departed := t.view.Load().departed
	if i := slices.IndexFunc(departed, func(d departure) bool { return d.exit.ID == id }); i >= 0 {
		return &departed[i].exit
	}
	return nil
}

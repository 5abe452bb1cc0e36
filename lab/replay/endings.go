package replay

import (
	"slices"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// followed is an established circuit whose ending the witness awaits.
type followed struct {
	*client.Conn
	user     string
	from, to *host
	dialled  time.Time
	severed  time.Duration // for how long in all it has lacked an end, or every middle
}

// followEndings looks at each open circuit, one period after the last time.
func (x *witness) followEndings(period time.Duration) {
	var open []*followed
	x.locked(func() { open, x.open = x.open, nil })
	open = slices.DeleteFunc(open, func(c *followed) bool {
		fate := c.Fate()
		if fate != client.Open {
			x.checkEnding(c, fate)
			return true
		}
		p := c.Path()
		middleWorks := slices.ContainsFunc(p.Legs, func(l path.Leg) bool { return x.byID[l.Middle.ID].reachable() })
		if !middleWorks || !c.from.reachable() || !c.to.reachable() || !x.byID[p.Entry.ID].reachable() || !x.byID[p.Exit.ID].reachable() {
			c.severed += period
		}
		return false
	})
	x.locked(func() { x.open = append(open, x.open...) })
}

// checkEnding excuses the loss of a circuit only if one of its ends has died, or it has been cut
// for nearly a lease. That holds for a circuit that its stream gave up, too.
func (x *witness) checkEnding(c *followed, fate client.Fate) {
	if c.EntriesLeft() > 0 && x.everyEntryStayed() {
		x.violate(LeftEntry, "%s left an entry that was still listed", c.user)
	}
	switch fate {
	case client.Replaced:
		x.replaced.Add(1)
	case client.Broken, client.Reset:
		x.world.meter.failure(c.user, true, c.Err())
	default:
		return
	}
	died := func(h *host) bool { return h.diedSince(c.dialled) }
	if c.severed < onion.Lease-30*time.Second && !slices.ContainsFunc([]*host{c.from, c.to, x.byID[c.Path().Exit.ID]}, died) {
		x.violate(Dropped, "%s, %.1fs old, was %v: %v; %s", c.user, time.Since(c.dialled).Seconds(), fate, c.Err(), x.describe(c.Conn))
	}
}

// everyEntryStayed reports whether no consensus has given cause to leave an entry, by taking all of its
// weight or over two fifths of the capacity that it has had.
func (x *witness) everyEntryStayed() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i, earlier := range x.documents {
		for _, was := range earlier.Relays {
			fallen := func(later *consensus.Document) bool {
				now := later.Lookup(was.ID)
				return now != nil && (now.Weight(consensus.Entry) == 0 || float64(now.CapacityKbit) < 0.6*float64(was.CapacityKbit))
			}
			if was.Weight(consensus.Entry) > 0 && slices.ContainsFunc(x.documents[i+1:], fallen) {
				return false
			}
		}
	}
	return true
}

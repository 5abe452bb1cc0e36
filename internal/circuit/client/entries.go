package client

import (
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

const (
	// Lifetimes are counted in the consensus's signed time, which no device's clock can move.
	guardLife = 60 * 24 * time.Hour
	// A user has two entries, and draws a third if both are absent. It remembers a few that are no longer listed.
	usualGuards, maxListedGuards, maxGuards = 2, 3, 8
	// After its first entry has failed a circuit, this many of a user's terms begin at the second. An
	// entry that stalls users until they give up and start again so gets a second draw for one term in nine.
	detours = 8
)

func (g *guard) kept(doc *consensus.Document) bool {
	return !g.Until.IsZero() && g.Until.After(doc.Start)
}

// entry returns the first entry that is not absent, and passedOver only if there is no other.
func (u *User) entry(doc *consensus.Document, passedOver keys.ID) (*guard, error) {
	listed := u.listedGuards(doc)
	usable := func(g *guard) bool { return !g.absent() && g.ID != passedOver }
	if !slices.ContainsFunc(listed, usable) {
		for _, g := range listed {
			if g.link == nil && len(g.circuits) == 0 { // it may be back unseen, and comes before any new entry
				g.absence = absence{}
			}
		}
	}
	// Two entries are seldom absent together unless the user's network reaches only some.
	restricted := len(listed) > 0 && listed[0].gone() && (u.restricted || listed[min(len(listed), usualGuards)-1].gone())
	inTheWay := func(g *guard) bool { return g.ID == passedOver && !g.absent() || g.gone() }
	for len(listed) < usualGuards || len(listed) < maxListedGuards && (restricted || all(listed, inTheWay)) {
		g := u.drawEntry(doc, len(listed) > 0)
		if g == nil {
			break
		}
		listed = append(listed, g)
	}
	listed = append(listed, u.restrictedSpares(doc, listed, restricted)...)
	if len(listed) == 0 { // an entry that an earlier release left is better than none
		listed = slices.DeleteFunc(slices.Clone(u.guards), func(g *guard) bool { return !g.Left || doc.Lookup(g.ID) == nil })
	}
	if len(listed) == 0 {
		return nil, &reason.Error{Code: reason.NoPath}
	}
	chosen := slices.IndexFunc(listed, usable)
	if chosen < 0 {
		chosen = max(slices.IndexFunc(listed, func(g *guard) bool { return !g.absent() }), 0)
	}
	for i, g := range listed { // to learn when one is back, and not to wait for each to fail in turn
		if i < chosen && g.absent() || listed[chosen].heardAt() == 0 && (restricted || chosen > 0 && listed[0].opening() && listed[1].silent()) {
			_ = g.connect() // one that fails stays silent
		}
	}
	return listed[chosen], nil
}

func all(guards []*guard, holds func(*guard) bool) bool {
	return !slices.ContainsFunc(guards, func(g *guard) bool { return !holds(g) })
}

// pair returns the user's two entries, which every path must suit.
func (u *User) pair(doc *consensus.Document) (relays []consensus.Relay) {
	listed := u.listedGuards(doc)
	for _, g := range listed[:min(len(listed), usualGuards)] {
		relays = append(relays, g.relay)
	}
	return relays
}

// drawEntry adds an entry, if the user may have another.
func (u *User) drawEntry(doc *consensus.Document, spare bool) *guard {
	c := u.client
	if c.directory.Overdue() {
		return nil
	}
	r, err := u.NextEntry.Entry(doc, u.known(doc)...)
	if err != nil || spare && !u.spareDraws.Spend(c.directory.Now()) {
		return nil
	}
	u.NextEntry = u.NextEntry.Next()
	return u.addGuard(r, doc)
}

// restrictedSpares returns the entries for networks that have only IPv6 or only port 443, and
// draws them if asked to. They come after all others and never become the usual one, so a
// network that blocks entries chooses only among these few, and only while the user is on it.
func (u *User) restrictedSpares(doc *consensus.Document, ordinary []*guard, draw bool) (spares []*guard) {
	for _, g := range u.guards {
		if r := doc.Lookup(g.ID); g.Restricted && !g.Left && g.kept(doc) && r != nil && r.Side == consensus.Entry {
			g.relay, spares = *r, append(spares, g)
		}
	}
	if !draw || u.restrictedIn == doc.Epoch || u.client.directory.Overdue() {
		return spares
	}
	u.restrictedIn = doc.Epoch
	var held []consensus.Relay
	for _, g := range slices.Concat(ordinary, spares) {
		held = append(held, g.relay)
	}
	drawn := directory.RestrictedSpares(doc, u.NextEntry, held, u.known(doc))
	if len(drawn) > 0 {
		u.NextEntry = u.NextEntry.Next()
	}
	for _, r := range drawn {
		g := u.addGuard(r, doc)
		g.Restricted, spares = true, append(spares, g)
	}
	return spares
}

func (u *User) known(doc *consensus.Document) (ids []keys.ID) {
	for _, g := range u.guards {
		if g.kept(doc) {
			ids = append(ids, g.ID)
		}
	}
	return ids
}

// listedGuards returns the guards that doc offers. It gives up for good one that is no
// entry any more. It leaves its usual entry for having no weight, or for falling under
// its floor, only once in a guard's life, since a long flood can bring those about.
func (u *User) listedGuards(doc *consensus.Document) (listed []*guard) {
	for _, g := range u.guards {
		switch r := doc.Lookup(g.ID); {
		case r == nil || g.Left || g.Restricted || !g.kept(doc):
		case r.Side != consensus.Entry:
			u.giveUp(g)
		case (r.EndWeight == 0 || r.CapacityKbit < g.FloorKbit) && len(listed) == 0 && doc.Start.Sub(u.MovedAt) > guardLife:
			u.MovedAt = doc.Start
			u.giveUp(g)
		default:
			u.drawFloor(g, r.CapacityKbit)
			g.relay, listed = *r, append(listed, g)
		}
	}
	return listed
}

// drawFloor gives a guard its floor, if it has none.
func (u *User) drawFloor(g *guard, capacityKbit uint32) {
	if g.FloorKbit == 0 && capacityKbit > 0 {
		g.FloorKbit = path.DrawFloor(capacityKbit, u.client.random)
		u.saveSoon()
	}
}

func (u *User) giveUp(g *guard) {
	g.Until = time.Time{}
	u.entriesLeft++
	u.saveSoon()
}

func (u *User) addGuard(r consensus.Relay, doc *consensus.Document) *guard {
	c := u.client
	crowded := len(slices.DeleteFunc(slices.Clone(u.guards), func(g *guard) bool { return g.Restricted })) >= maxGuards
	u.guards = slices.DeleteFunc(u.guards, func(g *guard) bool {
		gone := crowded && c.directory.Lookup(g.ID) == nil
		return g.link == nil && len(g.circuits) == 0 && (gone || !g.kept(doc))
	})
	g := &guard{user: u, relay: r}
	g.savedGuard = savedGuard{ID: r.ID, Until: doc.Start.Add(c.jitter(guardLife * 4 / 5))}
	u.guards = append(u.guards, g)
	u.drawFloor(g, r.CapacityKbit)
	u.saveSoon()
	return g
}

func (u *User) setDetours(n int) {
	if u.Detours != n {
		u.Detours = n
		u.saveSoon()
	}
}

package client

import (
	"slices"

	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// seemsRestricted reports whether the first two entries are down, which is seldom their own doing.
func seemsRestricted(listed []*guard) bool {
	return len(listed) > 0 && listed[0].down() && listed[min(len(listed), 2)-1].down()
}

// restrictedSpares returns the entries for networks that have only IPv6 or only port 443.
// They come after all others and never become the usual one, so a network that blocks
// entries chooses only among these few, and only while the user is on it.
func (u *User) restrictedSpares(doc *consensus.Document, ordinary []*guard) (spares []*guard) {
	for _, g := range u.guards {
		if r := doc.Lookup(g.ID); g.Restricted && !g.Left && g.kept(doc) && r != nil && r.Side == consensus.Entry {
			g.relay, spares = *r, append(spares, g)
		}
	}
	if !seemsRestricted(ordinary) || u.restrictedIn == doc.Epoch || u.client.directory.Overdue() {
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

// tryTogether opens links to the entries that the user is likely to need, so that it does
// not wait for each to fail in turn. Their order still decides which is used.
func (u *User) tryTogether(listed []*guard) {
	last := slices.IndexFunc(listed, func(g *guard) bool { return g.ID == u.LastUsed })
	if seemsRestricted(listed) && (last < 0 || listed[last].down()) {
		last = len(listed) - 1
	}
	for _, g := range listed[:last+1] {
		if g.heardAt() != 0 && !g.down() {
			return
		}
		_ = g.connect() // one that fails is down
	}
}

// noteUse records the entry through which a circuit was last built.
func (u *User) noteUse(g *guard) {
	if u.LastUsed != g.ID {
		u.LastUsed = g.ID
		u.saveSoon()
	}
}

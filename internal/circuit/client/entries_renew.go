package client

import (
	"slices"
	"time"

	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// renewFirst replaces a first entry whose time is up, or that has been unlisted for too long. The second could
// take its place, but was drawn long ago, so users would collect at old entries. See journal/heirs.md.
func (u *User) renewFirst(doc *consensus.Document) {
	first := u.firstKept()
	switch {
	case first == nil:
	case !first.kept(doc):
		if g := u.drawEntry(doc, false); g != nil {
			u.putFirst(g)
		}
	case (doc.Lookup(first.ID) == nil) == first.MissedAt.IsZero():
		if first.MissedAt.IsZero() {
			first.MissedAt = doc.Start
		} else {
			first.MissedAt = time.Time{}
		}
		u.saveSoon()
	case !first.MissedAt.IsZero() && doc.Start.Sub(first.MissedAt) >= path.EntryAbsence && !u.client.overdue():
		until := first.Until
		u.giveUp(first)
		if heir, err := u.NextEntry.Heir(doc, u.known(doc)...); err == nil {
			u.NextEntry = u.NextEntry.Next()
			g := u.addGuard(heir, doc)
			g.Until = until // so an heir's users leave it little by little, as the authorities assume
			u.putFirst(g)
		}
	}
}

func (u *User) putFirst(g *guard) { u.guards = slices.Insert(without(u.guards, g), 0, g) }

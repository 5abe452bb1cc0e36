package client

import (
	"errors"
	"slices"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

const (
	// Lifetimes are counted in the consensus's signed time, which no device's clock can move.
	guardLife = 60 * 24 * time.Hour
	// A user tries this many listed entries, in order, and remembers a few that have left.
	maxListedGuards, maxGuards = 3, 8
	// The app is told for this long that an entry was left.
	warningLife = 24 * time.Hour
)

// What a user should be told about its entry.
var (
	ErrEntryLeft    = errors.New("too many paths failed through the entry relay, which may have been steering them, so the client has left it")
	ErrEntrySuspect = errors.New("too many paths fail through the entry relay, which may be steering them, and the client may not change it again yet")
)

// Warning returns ErrEntrySuspect, ErrEntryLeft or nil.
func (u *User) Warning() (warning error) {
	u.client.locked(func() {
		doc := u.client.directory.Current()
		switch {
		case doc == nil:
		case slices.ContainsFunc(u.guards, func(g *guard) bool { return g.kept(doc) && !g.Left && g.Score.StandsOut() }):
			warning = ErrEntrySuspect
		case !u.LeftAt.IsZero() && doc.Start.Sub(u.LeftAt) < warningLife:
			warning = ErrEntryLeft
		}
	})
	return warning
}

func (g *guard) kept(doc *consensus.Document) bool {
	return !g.Until.IsZero() && g.Until.After(doc.Start)
}

// entry returns the first entry that is listed and answers. Load is no reason to
// leave one, or an attacker could drive users to its own.
func (u *User) entry(doc *consensus.Document) (*guard, error) {
	listed := u.listedGuards(doc)
	if !slices.ContainsFunc(listed, func(g *guard) bool { return !g.down() }) {
		if spare := u.drawSpare(doc, listed); spare != nil {
			listed = append(listed, spare)
		}
	}
	listed = append(listed, u.restrictedSpares(doc, listed)...)
	if len(listed) == 0 { // an entry that was left is better than none
		listed = slices.DeleteFunc(slices.Clone(u.guards), func(g *guard) bool { return !g.Left || doc.Lookup(g.ID) == nil })
	}
	if len(listed) == 0 {
		return nil, &reason.Error{Code: reason.NoPath}
	}
	u.tryTogether(listed)
	for i, g := range listed {
		if g.down() {
			_ = g.connect() // to learn when it is back
		} else if g.standsIn(listed[:i]) {
			return g, nil
		} else {
			break
		}
	}
	return listed[max(slices.IndexFunc(listed, func(g *guard) bool { return !g.replaced() }), 0)], nil
}

// drawSpare adds an entry when none of those listed answers, if the user may have another.
func (u *User) drawSpare(doc *consensus.Document, listed []*guard) *guard {
	c := u.client
	if c.directory.Overdue() || len(listed) >= maxListedGuards {
		return nil
	}
	r, err := u.nextEntry(doc)
	if err != nil || len(listed) > 0 && !u.spareDraws.Spend(c.directory.Now()) {
		return nil
	}
	u.NextEntry = u.NextEntry.Next()
	return u.addGuard(r, doc)
}

func (u *User) nextEntry(doc *consensus.Document) (consensus.Relay, error) {
	return u.NextEntry.Entry(doc, u.known(doc)...)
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
	g.savedGuard = savedGuard{ID: r.ID, Until: doc.Start.Add(c.jitter(guardLife * 4 / 5)), Score: path.FirstScore}
	u.guards = append(u.guards, g)
	u.drawFloor(g, r.CapacityKbit)
	u.saveSoon()
	return g
}

// rescored leaves an entry whose score stands out. Failures that are none of its doing
// can raise a score, so that too happens at most once in a guard's life.
func (u *User) rescored(g *guard, before path.Score) {
	c, doc := u.client, u.client.directory.Current()
	u.saveSoon()
	if g.Score.StandsOut() != before.StandsOut() {
		defer c.onChange()
	}
	if !g.Score.StandsOut() || g.Left || !g.kept(doc) {
		return
	}
	_, err := u.nextEntry(doc)
	hasOther := err == nil || len(u.listedGuards(doc)) > 1
	if hasOther && (u.LeftAt.IsZero() || doc.Start.Sub(u.LeftAt) > guardLife) {
		g.Left, u.LeftAt = true, doc.Start
		c.logger.Warn(ErrEntryLeft.Error())
		g.wakeBy(c.endpoint.Now())
	} else if !before.StandsOut() {
		c.logger.Warn(ErrEntrySuspect.Error())
	}
}

package client

import (
	"slices"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

// visit is what holds only while the user is on one network. A new process begins a new one.
type visit struct {
	// turn is the place at which the visit begins in the first entry's list of stand-ins. It is zero until the first dial.
	turn int
	// The stand-ins are those of one epoch and one first entry.
	standIns   []consensus.Relay
	list       []consensus.Relay // all of that entry's from the turn on, once they have been needed
	epoch      uint64
	beside     keys.ID
	restricted bool // they include those for networks with only IPv6 or only port 443
	// second says that the second entry may be shown, since the first has failed or shrunk in a way that no network can bring about.
	second bool
}

const usualStandIns = 2

// standIns returns the visit's stand-ins. Any network can make the first entry fail, and could recognise the user by
// whatever lasting choice it then saw. So they come from a list that all users of that entry share, at a place that lasts for one visit.
func (u *User) standIns(doc *consensus.Document, first *guard, restricted bool) []consensus.Relay {
	v := &u.visit
	if v.epoch == doc.Epoch && v.beside == first.ID && (v.restricted || !restricted) {
		return v.standIns
	}
	if v.turn == 0 {
		v.turn = 1 + u.client.random.IntN(path.StandInPlaces)
	}
	v.list, v.epoch, v.beside, v.restricted = nil, doc.Epoch, first.ID, v.restricted || restricted
	list := path.StandInsOf(doc, &first.relay)
	v.standIns = list.From(v.turn, usualStandIns)
	if v.restricted {
		v.standIns = append(v.standIns, directory.RestrictedSpares(doc, list.Spare, nil)...)
	}
	return v.standIns
}

// allStandIns returns the whole list, in the visit's order.
func (u *User) allStandIns(doc *consensus.Document, first *guard) []consensus.Relay {
	v := &u.visit
	if u.standIns(doc, first, false); v.list == nil {
		v.list = path.StandInsOf(doc, &first.relay).From(v.turn, path.StandInPlaces)
	}
	return v.list
}

// withStandIns appends stand-ins to some of the user's entries.
func (u *User) withStandIns(guards []*guard, standIns []consensus.Relay) []*guard {
	for _, r := range standIns {
		if g := u.guardFor(r); !slices.Contains(guards, g) {
			g.standIn, guards = true, append(guards, g)
		}
	}
	return guards
}

// guardFor returns the user's guard of a relay. A new one is not kept.
func (u *User) guardFor(r consensus.Relay) *guard {
	i := slices.IndexFunc(u.guards, func(g *guard) bool { return g.ID == r.ID })
	if i < 0 {
		i, u.guards = len(u.guards), append(u.guards, u.passingGuard(r))
	}
	u.guards[i].relay = r
	return u.guards[i]
}

// endVisit takes the user's circuits back from the stand-ins, and drops all that the last network may have brought about.
func (u *User) endVisit() {
	u.visit = visit{}
	if u.Unproved {
		u.setStalls(stalls{})
	}
	standIns := slices.DeleteFunc(slices.Clone(u.guards), func(g *guard) bool { return !g.standIn })
	for _, g := range standIns {
		if g.standIn = false; len(g.circuits) > 0 {
			g.returnCircuits()
		}
		if g.link != nil && len(g.circuits) == 0 {
			g.link.Abandon()
		}
	}
	u.settleBeacons()
	u.guards = slices.DeleteFunc(u.guards, func(g *guard) bool {
		return slices.Contains(standIns, g) && g.Until.IsZero() && g.unused()
	})
}

// returnCircuits moves a stand-in's circuits to the first entry.
func (g *guard) returnCircuits() {
	kept := g.user.listedGuards(g.user.client.directory.Current())
	for _, c := range g.sortedCircuits() {
		if len(kept) > 0 && c.session != nil && c.mayEnter(kept[0]) {
			c.moveTo(kept[0])
		}
	}
}

package client

import (
	"slices"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/silence"
)

// A beacon is a stand-in that is sent only a handshake, to learn whether the user's own network works. The network
// learns nothing by that, since the list follows from the first entry, and one that answers is ready to take over.

// askOthers finds out whether the user's own network works, from the links that are open and from beacons.
func (u *User) askOthers(silent *guard, now clock.Time) {
	since, due := silent.absence.noticedAt, 1+silent.absence.Tries
	waited, open := now-since, 0
	for _, g := range u.guards {
		if g != silent && g.heardAt() != 0 && !g.silent() {
			g.askSince(since)
			open = 1
		}
	}
	doc := u.client.directory.Current()
	listed := u.listedGuards(doc)
	if len(listed) == 0 { // the consensus has dropped both, and no dial has drawn their successors yet
		u.offered(doc, silent.ID)
		listed = u.listedGuards(doc)
	}
	if len(listed) == 0 || u.client.endpoint.Overloaded() && waited < silence.Slowest {
		return
	}
	beacons := slices.DeleteFunc(u.withStandIns([]*guard{listed[0]}, u.allStandIns(doc, listed[0])), func(g *guard) bool {
		return g == silent || !g.beacon && g.link != nil
	})
	beacons = beacons[:min(due-open, len(beacons))]
	// An entry that has never answered on this network may be out of its reach, and then so may most.
	if waited > silence.Slowest || silent.heardAt() == 0 && waited > silence.EntryLate {
		beacons = u.withStandIns(beacons, u.standIns(doc, listed[0], true))
	}
	for _, g := range beacons {
		if g.link == nil && len(g.circuits) == 0 && g.connect() == nil {
			g.beacon, g.askedAt, g.absence = true, now, absence{}
			g.link.Whole = false // it backs off further, since nobody waits for it alone
		}
	}
}

// enlist makes a beacon an entry like any other.
func (g *guard) enlist() {
	if g.beacon = false; g.link != nil {
		g.link.Policy = entryPolicy
	}
}

// enlistBeacons follows an entry's absence. Those that have not answered by now are absent too.
func (u *User) enlistBeacons(now clock.Time) {
	for _, g := range u.guards {
		if !g.beacon {
			continue
		}
		if g.enlist(); g.heardAt() == 0 && now-g.askedAt >= silence.EntryLate {
			g.absence = absenceSince(g.askedAt, now, silence.Gone)
		}
	}
}

// settleBeacons closes the beacons once no silence is being tested.
func (u *User) settleBeacons() {
	if u.circuits > 0 && slices.ContainsFunc(u.guards, (*guard).untested) {
		return
	}
	for _, g := range u.guards {
		if g.beacon {
			g.close()
			g.beacon, g.absence = false, absence{}
		}
	}
}

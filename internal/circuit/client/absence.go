package client

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
)

const (
	// An entry is silent when nothing has come from it for this long, and for two round trips.
	// A handshake has openingSilence, unless another relay has just answered.
	entrySilence, openingSilence = 600 * time.Millisecond, time.Second
	// More beacons are asked only after this long. When all entries are late every client asks, and each beacon adds to their work.
	beaconPatience = 10 * time.Second
	// Others are drawn if none has answered in this time.
	beaconLife = 3 * beaconPatience
	// Beacons are replaced sooner if all refuse, or if they have had beaconPatience and the last to be asked has had beaconAnswer.
	// A network can feign either, so that holds only for this many draws in a term.
	quickDraws, beaconAnswer = 4, 1500 * time.Millisecond
	// A draw leaves out this many beacons that have lately failed.
	failuresKept = 16
	// The user is told when no entry has answered for this long. Its circuits wait.
	offlineAfter = 3500 * time.Millisecond
	// An entry that has said that it is leaving is avoided for this long.
	leavingPeriod = time.Minute
	// An entry that owes an answer is looked at this often at first, and then less and less.
	entryPoll, slowestEntryPoll = 50 * time.Millisecond, 500 * time.Millisecond
)

// absence is how far an entry's silence has been put to the test. The silence may be the user's
// own, so some other relay must answer, and the entry must then miss another ping.
type absence struct {
	since, noticedAt, challengedAt clock.Time
	othersTook                     time.Duration // to answer
	confirmed                      bool
}

func (g *guard) heardAt() clock.Time {
	if g.link == nil || !g.link.Open() {
		return 0
	}
	return g.link.HeardAt()
}

func (g *guard) opening() bool { return g.link != nil && !g.link.Open() }

// silent reports whether the entry has owed an answer for long, and has not been heard since.
func (g *guard) silent() bool { return g.absence.noticedAt != 0 && g.heardAt() <= g.absence.since }

// absent reports whether another entry should have this one's circuits.
func (g *guard) absent() bool { return g.silent() && g.absence.confirmed || g.leaving() }

func (g *guard) leaving() bool { return g.user.client.endpoint.Now() < g.leavingUntil }

// problem says why a silent entry is of no use.
func (g *guard) problem() reason.Code {
	if g.closedFor == reason.Version {
		return reason.Version
	}
	return reason.EntryLost
}

// Problem says why no entry serves the user's circuits, or returns nil.
func (u *User) Problem() (problem error) {
	u.client.locked(func() {
		if i := slices.IndexFunc(u.guards, (*guard).strandsCircuits); i >= 0 {
			problem = &reason.Error{Code: u.guards[i].problem()}
		}
	})
	return problem
}

// Offline reports whether the user's circuits are waiting for an entry, and none answers.
func (u *User) Offline() bool { return u.Problem() != nil }

func (g *guard) strandsCircuits() bool {
	if !g.silent() || g.user.client.endpoint.Now()-g.absence.since < offlineAfter {
		return false
	}
	for _, c := range g.circuits {
		if !c.spare() {
			return true
		}
	}
	return false
}

// silence returns how long the entry has owed an answer on its link, and how long it may.
func (g *guard) silence(now clock.Time) (silence, limit time.Duration) {
	silence, limit = min(g.link.Silence(), now-g.link.HeardAt()), openingSilence
	if g.link.Open() {
		limit = max(entrySilence, 2*g.link.RoundTrip(), 2*g.slow.recent(now))
	} else if g.user.heardSince(now-openingSilence) != nil {
		limit = entrySilence
	}
	return silence, limit
}

// patienceLeft is a time within which an entry with an open link cannot turn out to be silent.
func (g *guard) patienceLeft(now clock.Time) time.Duration {
	if g.heardAt() == 0 {
		return 0
	}
	silence, limit := g.silence(now)
	return limit - silence
}

// checkAbsence notices that the entry has fallen silent or come back, and tests a silence.
func (g *guard) checkAbsence(now clock.Time) {
	a, u := &g.absence, g.user
	if a.noticedAt != 0 && !g.silent() {
		g.endSilence(now)
	}
	if a.noticedAt == 0 && g.link != nil {
		if silence, limit := g.silence(now); silence > limit {
			*a = absence{since: now - silence, noticedAt: now}
			for _, c := range g.sortedCircuits() { // the link repairs its own losses, and resends would only pile up in it
				c.Stream.Postpone(now + onion.Lease)
			}
			if len(g.circuits) > 0 {
				u.recallAbsent()
			}
		}
	}
	switch {
	case !g.untested() || u.circuits == 0:
	case a.challengedAt == 0:
		if other := u.heardSince(a.noticedAt); other == nil {
			u.askOthers(g, now)
		} else {
			a.challengedAt, a.othersTook = now, now-max(other.askedAt, a.noticedAt)
			g.askSince(now)
		}
	case now-a.challengedAt > g.answerTime():
		a.confirmed = true
		u.visit.narrow = u.visit.narrow || g.opening() && len(u.beacons) > 0 && u.beacons[0].opening()
	default: // one ping may be lost on a full line
		g.askSince(now - g.answerTime()/2)
	}
	u.settleBeacons()
}

// recallAbsent calls the entries that are absent and no longer called. One that is back comes before any further stand-in.
func (u *User) recallAbsent() {
	for _, g := range u.guards {
		if g.silent() && g.absence.confirmed {
			_ = g.connect() // one that fails stays silent
		}
	}
}

func (g *guard) endSilence(now clock.Time) {
	silence := now - g.absence.since
	if g.absence.noticedAt == 0 {
		return
	} else if !g.absence.confirmed {
		g.slow.note(now, silence)
	}
	g.absence, g.closedFor = absence{}, reason.None
	for _, c := range g.sortedCircuits() {
		c.Stream.Postpone(now)
		c.excuseLegs(now)
		c.monitor.heldUp(now, silence)
		c.Update()
	}
}

// answerTime is how long an entry that is up takes to show it. If the others were slow to answer
// too, then all are short of time, or the user's network has just returned with a backlog.
func (g *guard) answerTime() time.Duration {
	const prompt = 500 * time.Millisecond
	others := min(3*max(g.absence.othersTook-prompt, 0), slowestAnswer)
	if g.heardAt() == 0 {
		return max(time.Second, others) // until its handshake is repeated
	}
	return g.link.RoundTrip()*5/4 + 100*time.Millisecond + others
}

// heardSince returns a relay that has shown since then that the user's own network works, or nil.
func (u *User) heardSince(since clock.Time) *guard {
	for _, g := range slices.Concat(u.guards, u.beacons) {
		if g.heardAt() > max(since, 0) {
			return g
		}
	}
	return nil
}

// askOthers finds out whether the user's own network works, from the links that are open and
// from beacons. A beacon is an entry that is drawn for this alone, and is sent only a handshake.
// The user's other entries stay hidden, since a network could recognise the user by them.
func (u *User) askOthers(silent *guard, now clock.Time) {
	since, asked := silent.absence.noticedAt, false
	for _, g := range u.guards {
		if g != silent && g.heardAt() != 0 && !g.silent() {
			g.askSince(since)
			asked = true
		}
	}
	// An entry that has never answered on this network may be out of its reach, and then so may most.
	waited := now-since > beaconPatience || silent.heardAt() == 0 && now-since > openingSilence/2
	if !waited && (asked || u.client.endpoint.Overloaded()) { // an overloaded client is likely the cause, and would only add to its work
		return
	}
	unanswered := now-max(since, u.beaconsAt) > beaconLife // they may all be dead
	useless := unanswered || len(u.beacons) > 0 && slices.Contains(u.silentEntries(), u.beacons[0].ID)
	if u.beaconsAt == 0 || now-u.beaconsAt > path.TermLife || useless ||
		u.beaconsFail(since, now) && u.quickDraws.Allow(now, quickDraws/path.TermLife.Seconds(), quickDraws, 1) {
		u.drawBeacons(now)
	}
	for i, g := range u.beacons {
		if i == 0 || waited || i == 1 && u.beacons[0].refused() {
			g.askSince(since)
		}
	}
}

// beaconsFail reports whether the first two beacons have failed in a silence, and any other that is being asked.
func (u *User) beaconsFail(since, now clock.Time) bool {
	outwaited := now-since > beaconPatience+beaconAnswer && now-u.beaconsAt > beaconPatience
	for i, g := range u.beacons {
		if g.link == nil && i >= 2 {
			continue
		} else if g.link == nil || !g.refused() && !outwaited { // one that is yet to be asked may be back
			return false
		}
	}
	return len(u.beacons) > 0
}

// refused reports whether the relay seems not to run at all, and so is not merely behind with its work.
func (g *guard) refused() bool {
	routes := g.user.client.routes
	return routes != nil && routes.Refused(g.relay.Addr)
}

// silentEntries lists those that the user's network has seen it call in vain.
func (u *User) silentEntries() (ids []keys.ID) {
	for _, g := range u.guards {
		if g.silent() {
			ids = append(ids, g.ID)
		}
	}
	return ids
}

// drawBeacons draws two by weight, and more for networks that have only IPv6 or only port 443.
// It pays no regard to the second entry, or a network could find that as the one entry that never comes up.
// Beacons that have lately failed come up again only if no other entry is left.
func (u *User) drawBeacons(now clock.Time) {
	failed := u.failedBeacons
	if u.beaconsAt == 0 || now-u.beaconsAt > 2*beaconLife { // those were of another visit, or another silence
		failed = nil
	}
	for _, g := range u.beacons {
		if g.refused() || g.opening() {
			failed = append(without(failed, g.ID), g.ID)
		}
	}
	u.failedBeacons = failed[max(len(failed)-failuresKept, 0):]
	u.closeBeacons(false)
	doc, seed := u.client.directory.Current(), path.NewSeed(crypt.NewSecret())
	u.beacons, u.beaconsAt = nil, now
	silent := u.silentEntries()
	draw := func(fits func(*consensus.Relay) bool) (consensus.Relay, error) {
		if r, err := seed.EntryThat(doc, fits, slices.Concat(silent, failed)...); err == nil {
			return r, nil
		}
		return seed.EntryThat(doc, fits, silent...)
	}
	first, err := draw(nil)
	if err != nil {
		return
	}
	drawn := []consensus.Relay{first}
	if second, err := draw(func(r *consensus.Relay) bool { return r.ID != first.ID }); err == nil {
		drawn = append(drawn, second)
	}
	for _, r := range append(drawn, directory.RestrictedSpares(doc, draw, drawn)...) {
		g := u.passingGuard(r)
		g.beacon, u.beacons = true, append(u.beacons, g)
	}
}

// closeBeacons says goodbye to them, unless that would show them to a network that the user has moved to.
func (u *User) closeBeacons(moved bool) {
	for _, g := range u.beacons {
		if moved && g.link != nil {
			g.link.Abandon()
		}
		g.close()
	}
}

// settleBeacons closes the beacons once no silence is being tested.
func (u *User) settleBeacons() {
	if u.circuits == 0 || !slices.ContainsFunc(u.guards, (*guard).untested) {
		u.closeBeacons(false)
	}
}

// untested reports whether the entry is silent, and the user's own network may be why.
func (g *guard) untested() bool { return g.silent() && !g.absence.confirmed }

package client

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
)

const (
	// An entry is silent when nothing has come from it for this long, and for two round trips.
	// A handshake has openingSilence, unless another relay has just answered.
	entrySilence, openingSilence = 600 * time.Millisecond, time.Second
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
	excusable                      time.Duration // how much of it load might explain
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
		limit = max(entrySilence, 2*g.link.RoundTrip(), min(2*g.slow.recent(now), loadedSilence))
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
			*a = absence{since: now - silence, noticedAt: now, excusable: min(2*limit, loadedSilence)}
			if g.link.PeerIsShortOfCPU() {
				a.excusable = loadedSilence
			}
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
		u.enlistBeacons(now)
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
	for _, g := range u.guards {
		if g.heardAt() > max(since, 0) {
			return g
		}
	}
	return nil
}

// untested reports whether the entry is silent, and the user's own network may be why.
func (g *guard) untested() bool { return g.silent() && !g.absence.confirmed && !g.beacon }

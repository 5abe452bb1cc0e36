package client

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/circuit/onion"
)

const (
	// A handshake is expected to take this long, unless another relay has just answered.
	untimedHandshake = 500 * time.Millisecond
	// The user is told when no entry has answered for this long. Its circuits wait.
	offlineAfter = 3500 * time.Millisecond
	// An entry that has said that it is leaving is avoided for this long.
	leavingPeriod = time.Minute
	// An entry that owes an answer is looked at this often at first, and then less and less.
	entryPoll, slowestEntryPoll = 50 * time.Millisecond, 500 * time.Millisecond
)

// absence is the wait for an entry that has been found late, and the evidence against that entry. The silence
// may be the user's own, so some other relay must answer, and the entry must then miss another ping.
type absence struct {
	silence.Wait
	noticedAt, challengedAt clock.Time
	othersTook              time.Duration // to answer
}

// absenceSince returns that of an entry which is known to have come so far.
func absenceSince(since, now clock.Time, state silence.State) absence {
	a := absence{Wait: silence.Entry.Begin(since, 0), noticedAt: now}
	a.State = state
	return a
}

func (a *absence) confirmed() bool { return a.State == silence.Gone }

func (g *guard) heardAt() clock.Time {
	if g.link == nil || !g.link.Open() {
		return 0
	}
	return g.link.HeardAt()
}

func (g *guard) opening() bool { return g.link != nil && !g.link.Open() }

// silent reports whether the entry has owed an answer for long, and has not been heard since.
func (g *guard) silent() bool { return g.absence.Waiting() && g.heardAt() <= g.absence.Since }

// absent reports whether another entry should have this one's circuits.
func (g *guard) absent() bool { return g.silent() && g.absence.confirmed() || g.leaving() }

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
		if i := slices.IndexFunc(u.guards, (*guard).seemsOffline); i >= 0 {
			problem = &reason.Error{Code: u.guards[i].problem()}
		}
	})
	return problem
}

// Offline reports whether the user's circuits are waiting for an entry, and none answers.
func (u *User) Offline() bool { return u.Problem() != nil }

// seemsOffline goes by the clock alone, as streams do. It is only for the user's eyes, so it needs no proof that the entry is late.
func (g *guard) seemsOffline() bool {
	return g.strandsCircuits() || g.link != nil && g.link.Unanswered() >= offlineAfter && g.hasCircuitsInUse()
}

func (g *guard) strandsCircuits() bool {
	return g.silent() && g.user.client.endpoint.Now()-g.absence.Since >= offlineAfter && g.hasCircuitsInUse()
}

func (g *guard) hasCircuitsInUse() bool {
	for _, c := range g.circuits {
		if !c.spare() {
			return true
		}
	}
	return false
}

// waitOnLink returns the wait for the answer that the entry owes on its link, or would if it were asked now.
func (g *guard) waitOnLink(now clock.Time) silence.Wait {
	expected := untimedHandshake
	if g.link.Open() {
		expected = max(g.link.RoundTrip(), min(g.slow.Recent(now), silence.Slowest/2))
	} else if g.user.heardSince(now-2*untimedHandshake) != nil {
		expected = 0
	}
	return silence.Entry.Begin(now-min(g.link.Silence(), now-g.link.HeardAt()), expected)
}

// patienceLeft is a time within which an entry with an open link cannot turn out to be silent.
func (g *guard) patienceLeft(now clock.Time) time.Duration {
	if g.heardAt() == 0 {
		return 0
	}
	return g.waitOnLink(now).LateAt - now
}

// checkAbsence notices that the entry has fallen silent or come back, and tests a silence.
func (g *guard) checkAbsence(now clock.Time) {
	if g.absence.Waiting() && !g.silent() {
		g.endSilence(now)
	}
	if !g.absence.Waiting() && g.link != nil {
		if w := g.waitOnLink(now); w.Next(now, silence.NoEvidence) == silence.Ask {
			g.beginSilence(w, now)
		}
	}
	if g.untested() && g.user.circuits > 0 {
		g.testSilence(now)
	}
	g.user.settleBeacons()
}

// beginSilence gives the first beacon its time. Each further one would add to the load of entries that are only behind.
func (g *guard) beginSilence(w silence.Wait, now clock.Time) {
	if w.PutOff(now + silence.EntryLate); g.link.PeerIsShortOfCPU() {
		w.PutOff(w.Since + silence.Slowest)
	}
	g.absence = absence{Wait: w, noticedAt: now}
	for _, c := range g.sortedCircuits() { // the link repairs its own losses, and resends would only pile up in it
		c.Stream.Postpone(now + onion.Lease)
	}
	if len(g.circuits) > 0 {
		g.user.recallAbsent()
	}
}

func (g *guard) testSilence(now clock.Time) {
	a, u, e := &g.absence, g.user, silence.NoEvidence
	if other := u.heardSince(a.noticedAt); other != nil && a.challengedAt == 0 {
		a.challengedAt, a.othersTook = now, now-max(other.askedAt, a.noticedAt)
		g.askSince(now)
	}
	if a.challengedAt != 0 {
		e.GoneAt, e.Excused = a.challengedAt+g.answerTime(), true
	}
	switch {
	case a.Next(now, e) == silence.Leave:
		u.enlistBeacons(now)
	case a.challengedAt == 0:
		u.askOthers(g, now)
	default: // one ping may be lost on a full line
		g.askSince(now - g.answerTime()/2)
	}
}

// recallAbsent calls the entries that are absent and no longer called. One that is back comes before any further stand-in.
func (u *User) recallAbsent() {
	for _, g := range u.guards {
		if g.silent() && g.absence.confirmed() {
			_ = g.connect() // one that fails stays silent
		}
	}
}

func (g *guard) endSilence(now clock.Time) {
	lasted := now - g.absence.Since
	if !g.absence.Waiting() {
		return
	} else if !g.absence.confirmed() {
		g.slow.Note(now, lasted)
	}
	g.absence, g.closedFor = absence{}, reason.None
	for _, c := range g.sortedCircuits() {
		c.Stream.Postpone(now)
		c.excuseLegs(now)
		c.monitor.heldUp(now, lasted)
		c.Update()
	}
}

// answerTime is how long an entry that is up takes to show it. If the others were slow to answer
// too, then all are short of time, or the user's network has just returned with a backlog.
func (g *guard) answerTime() time.Duration {
	const prompt = 500 * time.Millisecond
	others := min(3*max(g.absence.othersTook-prompt, 0), silence.Slowest)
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
func (g *guard) untested() bool { return g.silent() && !g.absence.confirmed() && !g.beacon }

package client

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/transport/link"
)

const (
	// After its first entry has stalled a circuit, this many of a user's terms begin at another. An
	// entry that stalls users until they give up and start again so gets a second draw for one term in nine.
	// Each further stall in a row doubles that, up to mostDoublings times.
	detours, mostDoublings = 8, 4
	// A link is under suspicion for troubleMemory after a loss or a silence, and while its round trip is over slowRoundTrip.
	// A round trip that varies so much that a packet could be held unnoticed until its entry is late counts as a silence.
	troubleMemory, slowRoundTrip = time.Minute, 300 * time.Millisecond
)

// stalls is what follows a stall at the first entry.
type stalls struct {
	// Detours is how many more terms begin elsewhere.
	Detours int `json:"detours,omitempty"`
	// Stalls counts the stalls, less the terms that have since begun at the first entry without one.
	Stalls int `json:"stalls,omitempty"`
	// Unproved says that the user's network may have caused the stall. Its detours then go through a stand-in.
	Unproved bool `json:"unproved,omitempty"`
}

// stalled returns the detours after another stall. One that comes while they run is no news.
func (d stalls) stalled(proved bool) stalls {
	if d.Detours == 0 {
		d.Stalls = min(d.Stalls+1, mostDoublings+1)
	}
	return stalls{Detours: detours << max(d.Stalls-1, 0), Stalls: d.Stalls, Unproved: !proved}
}

// afterRestart returns what a new process keeps. It may be on another network, so that is little of what is unproved.
func (d stalls) afterRestart() stalls {
	if d.Unproved {
		d.Detours, d.Stalls = min(d.Detours, detours), 0
	}
	return d
}

func (u *User) setStalls(d stalls) {
	if u.stalls != d {
		u.stalls = d
		u.saveSoon()
	}
}

// takeDetour is called for each new term, and reports whether that is to begin elsewhere than at the first entry.
func (u *User) takeDetour() bool {
	d, taken := u.stalls, u.Detours > 0
	if taken {
		d.Detours--
		u.visit.second = u.visit.second || !d.Unproved
	} else if u.triedFirst {
		d.Stalls = max(d.Stalls-1, 0)
	}
	u.triedFirst = !taken
	u.setStalls(d)
	return taken
}

// noteStall follows a circuit that has failed through g, or done better through another entry. beyond says
// that the circuit has found the fault to lie beyond the user's network, provided that the link is sound.
func (u *User) noteStall(g *guard, beyond bool) {
	if !g.isFirst() {
		u.setStalls(stalls{})
		u.stopSparing(g, u.client.directory.Current())
		return
	}
	proved := beyond && !g.troubled()
	u.visit.second = u.visit.second || proved
	u.setStalls(u.stalled(proved))
}

func (g *guard) isFirst() bool {
	listed := g.user.listedGuards(g.user.client.directory.Current())
	return len(listed) > 1 && listed[0] == g
}

// trouble is what a link has shown of the user's own network.
type trouble struct {
	seen  link.Traffic
	until clock.Time
}

// troubled reports whether the user's network may lately have lost or held packets of the entry's link.
func (g *guard) troubled() bool {
	if g.link == nil || !g.link.Open() {
		return true
	}
	now, t, total := g.user.client.endpoint.Now(), &g.trouble, g.link.Traffic()
	if total.Lost != t.seen.Lost || total.Missed != t.seen.Missed || total.Limited || g.link.Silence() > 0 || g.link.SlowestRoundTrip() > silence.EntryLate {
		t.until = now + troubleMemory
	}
	t.seen = total
	return now < t.until || g.link.RoundTrip() > slowRoundTrip
}

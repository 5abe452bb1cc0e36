package client

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/base/silence"
)

// These say what the client has seen, where no relay has named a cause.
const (
	lossyText      = "too many packets are lost between this device and its entry relay"
	unansweredText = "no answer has come from the exit in time: a relay is overloaded, or its line loses many packets"
	forgottenText  = "the exit relay no longer has the circuit: it has restarted, or the connection ended while it was out of reach"
)

// problem names what the circuit is waiting for, or returns nil if its path is not at fault.
func (c *Conn) problem() *reason.Error {
	switch {
	case c.guard.strandsCircuits():
		return &reason.Error{Code: c.guard.problem()}
	case c.monitor.accused(c.quorum()):
		return &reason.Error{Code: reason.ExitLost}
	case !c.built() && (c.refusal.Code != reason.None || c.monitor.State >= silence.Late):
		return c.whyUnbuilt()
	case c.monitor.State >= silence.Late:
		return &reason.Error{Code: reason.PathLost}
	}
	return nil
}

// whyUnbuilt says why a build is late, if its entry is not known to be silent or its exit to be gone.
// Relays report a next hop that is silent, so a build of which nothing is heard over a sound line is likely in a queue.
// If it is refused for an epoch that its client has left meanwhile, that delay is the cause too.
// It never returns EntryLost, for which a stream waits without a successor, since an entry can feign loss.
func (c *Conn) whyUnbuilt() *reason.Error {
	outwaited := c.refusal.Code == reason.StaleEpoch && c.refusedIn != c.client.directory.Current().Epoch
	switch line := c.guard.packets().since(c.packetsBefore); {
	case c.refusal.Code != reason.None && !outwaited:
		return new(c.refusal)
	case line.lossy():
		return &reason.Error{Code: reason.Silent, Text: lossyText}
	case outwaited:
	case c.count(created) == 0 && slices.ContainsFunc(c.legs[:], func(l leg) bool { return l.why != reason.None }):
		return &reason.Error{Code: reason.PathLost}
	case line.received == 0:
		return &reason.Error{Code: reason.Silent, Text: reason.EntryLost.Error()}
	case c.reusable && c.guard.onSlowLine() && c.guard.queueExplains(0): // a transfer that took this for load would borrow its stream's circuit, and lose it in mid-file
		return &reason.Error{Code: reason.Silent, Text: unansweredText}
	}
	return &reason.Error{Code: reason.Overloaded, Text: unansweredText}
}

// whyDialFailed puts a refusal for load before a later silence, since an overloaded entry may fall seconds behind.
func (c *Conn) whyDialFailed() *reason.Error {
	why := cmp.Or(c.problem(), &reason.Error{Code: reason.PathLost})
	if why.Code == reason.EntryLost && c.refusal.Code == reason.Overloaded {
		return new(c.refusal)
	}
	return why
}

// Unanswered reports whether a circuit's problem is of a kind that the client infers from silence.
func Unanswered(problem error) bool {
	why, ok := errors.AsType[*reason.Error](problem)
	return ok && (why.Code == reason.EntryLost || why.Code == reason.Silent || why.Code == reason.PathLost || why.Text == unansweredText)
}

// LineExplains reports whether a queue between the user and one of its entries accounts for a wait of this length.
// Answers are then late or lost, however well the relays work.
func (u *User) LineExplains(wait time.Duration) (explains bool) {
	u.client.locked(func() {
		explains = slices.ContainsFunc(u.guards, func(g *guard) bool { return g.link != nil && g.queueExplains(wait) })
	})
	return explains
}

// queueExplains trusts a queue on the way out only for a while, since repeats into a dead path fill a slow line too.
func (g *guard) queueExplains(wait time.Duration) bool {
	const aftermath = 10 * time.Second // in which what a queue has dropped is sent again
	t, now := g.link.Traffic(), g.user.client.endpoint.Now()
	lately := func(at clock.Time) bool { return at != 0 && now-at < aftermath }
	return lately(t.QueuedInAt) || lately(t.QueuedOutAt) && wait < t.Queue+aftermath
}

// packets counts those of an entry's link. The counts wrap, and lost ones are of both directions.
type packets struct{ all, lost, received int32 }

func (g *guard) packets() packets {
	if g.link == nil {
		return packets{}
	}
	t := g.link.Traffic()
	return packets{int32(t.Sent + t.Received + t.Missed), int32(t.Lost + t.Missed), int32(t.Received)}
}

func (p packets) since(before packets) packets {
	return packets{p.all - before.all, p.lost - before.lost, p.received - before.received}
}

// lossy reports whether a sixth or more were lost, and more than chance takes from a few.
func (p packets) lossy() bool { return p.lost >= max(p.all/6, 3) }

// failForgotten ends a circuit whose exit answers, and does not know it.
func (c *Conn) failForgotten() {
	c.AbortWith(&reason.Error{Code: reason.ExitLost, Text: forgottenText})
}

// MayDeliver reports whether what was written has left or still can, and the exit has not said that it went nowhere.
func (c *Conn) MayDeliver() (may bool) {
	c.client.locked(func() {
		may = (c.sentData || c.Pipe.Err() == nil) && !unreached(c.Stream.ClosedBy())
	})
	return may
}

package check

import (
	"slices"
	"time"
)

const (
	// dialPatience is how long a dial waits for its exit's answer.
	dialPatience = 15 * time.Second
	// starting is how long a program may take to start, once the record calls its host mended.
	starting = 2 * time.Second
	// relisting is three of the run's epochs, in which clients learn an exit's new onion key.
	relisting = 15 * time.Second
	// A circuit has two entries to try, and so many middles.
	entriesOfAPath, middlesOfAPath = 2, 4
)

// diskLosses can cost an exit the onion key that is listed, so that it can neither take nor refuse a build.
var diskLosses = []string{"old disk", "empty disk"}

// noReply is the record's cause for a dial that the proxy neither granted nor refused.
const noReply = "no reply"

// explainReset reports whether a fault can have left the proxy unable to tell if a dial's early data has arrived.
// A dial that was merely held up must wait out its time, and then a path that was open for most of that is no excuse.
func (o *outages) explainReset(c *connection, now time.Time) bool {
	took := now.Sub(c.dialled.Time)
	switch {
	case o.excuse(c, now):
		return true
	case took < dialPatience-clockError: // The answer of an exit that is younger than the dial cannot show that no earlier run had the data.
		return o.exitRestarted(c, took, func(fault string) bool { return !slices.Contains(silences, fault) })
	}
	return o.blockedFor(c, now) >= took/2 || o.exitRestarted(c, relisting, func(fault string) bool { return slices.Contains(diskLosses, fault) })
}

// exitRestarted reports whether the dial's exit may have started within a time before it, after a fault that counts.
func (o *outages) exitRestarted(c *connection, within time.Duration, counts func(fault string) bool) bool {
	return slices.ContainsFunc(o.all, func(out outage) bool {
		return o.mayBeExit(c, out.host) && counts(out.fault) && c.dialled.Time.Sub(out.to) < within+starting
	})
}

// blockedFor returns for how much of a dial it may have had no path. Its data went to one exit, so exits' outages do not add up.
func (o *outages) blockedFor(c *connection, now time.Time) (longest time.Duration) {
	const step = 100 * time.Millisecond
	for exit := range o.roles {
		if !o.mayBeExit(c, exit) {
			continue
		}
		var blocked time.Duration
		for at := c.dialled.Time; at.Before(now); at = at.Add(step) {
			if o.block(c.dialled.Host, exit, at) {
				blocked += step
			}
		}
		longest = max(longest, blocked)
	}
	return longest
}

func (o *outages) block(proxy, exit string, at time.Time) bool {
	hostsOut := map[string]int{}
	for host, role := range o.roles {
		if !slices.ContainsFunc(o.all, func(out outage) bool { return out.host == host && out.covers(at) }) {
			continue
		}
		if host == proxy || host == exit {
			return true
		}
		hostsOut[role]++
	}
	return hostsOut["entry"] >= entriesOfAPath || hostsOut["middle"] >= middlesOfAPath
}

func (out outage) covers(at time.Time) bool {
	return !at.Before(out.from) && (out.to.IsZero() || at.Before(out.to))
}

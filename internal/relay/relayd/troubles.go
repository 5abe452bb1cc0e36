package relayd

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// troubleMemory is how long status goes on naming something that went wrong.
const troubleMemory = time.Hour

// troubles remembers why a relay has lately turned work away, or failed to write.
type troubles struct {
	mu     sync.Mutex
	totals map[string]uint64    // of refusals, by the problem that they show
	seenAt map[string]time.Time // by problem
}

// refusals returns a status's counts of work that was turned away, by the problem that each shows.
func refusals(s Status) map[string]uint64 {
	return map[string]uint64{
		"it has turned away TLS clients because too many came from one address; " +
			"if a port forwarder hides clients' addresses, forward without it, and otherwise raise `memory` and the limit on open files": s.Tunnels.RefusedCrowded,
		"it has turned away TLS clients because all its places for them were taken; raise `memory` and the limit on open files": s.Tunnels.Refused,
		"it has refused new circuits for load; if this lasts, lower `bandwidth` to what the line and the CPU carry, " +
			"or raise `memory`, and for an exit the limit on open files": s.Relay.Refusals.Overloaded,
		"it has had no local port left for a destination; widen the range, which on Linux is net.ipv4.ip_local_port_range":  s.Relay.Destinations.NoPort,
		"it has had no open file left for a destination; raise the limit on open files, for the relay or the whole machine": s.Relay.Destinations.NoFile,
		"the kernel has had no memory left for a connection to a destination; free some, or lower `memory`":                 s.Relay.Destinations.NoMemory,
		"it has had no route to a destination; check this machine's routes, for IPv6 too":                                   s.Relay.Destinations.NoRoute,
	}
}

// count notes each kind of refusal that there have been more of, and returns those that were not recent.
func (t *troubles) count(s Status, now time.Time) (news []string) {
	totals := refusals(s)
	t.mu.Lock()
	before := t.totals
	t.totals = totals
	t.mu.Unlock()
	for problem, total := range totals {
		if total > before[problem] && t.note(problem, now) {
			news = append(news, problem)
		}
	}
	return news
}

func (t *troubles) note(problem string, now time.Time) (isNew bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seenAt == nil {
		t.seenAt = map[string]time.Time{}
	}
	isNew = now.Sub(t.seenAt[problem]) >= troubleMemory
	t.seenAt[problem] = now
	return isNew
}

// recent returns the problems of the last troubleMemory.
func (t *troubles) recent(now time.Time) (problems []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, problem := range slices.Sorted(maps.Keys(t.seenAt)) {
		if now.Sub(t.seenAt[problem]) < troubleMemory {
			problems = append(problems, "in the last hour "+problem)
		}
	}
	return problems
}

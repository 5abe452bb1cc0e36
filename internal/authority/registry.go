package authority

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
)

const (
	maxRegistered = 2 * consensus.MaxRelays
	// A relay that fails every handshake for this long is forgotten. If it is alive, it publishes again.
	forgetAfter = 2 * time.Hour
)

var errRegistryFull = errors.New("this authority holds as many descriptors as it can")

// supersededError holds the signed descriptor that is newer.
type supersededError []byte

func (supersededError) Error() string { return "a newer descriptor is held" }

// registry holds the relays that this authority has heard of, and which of them answer.
type registry struct {
	checkEvery time.Duration
	// absence is how long a relay may fail handshakes, as in a restart, and still count as reachable.
	absence time.Duration
	wake    chan struct{}     // there is a handshake to try
	changes watched[struct{}] // of what reachable returns

	mu     sync.Mutex
	relays map[keys.ID]*registered
}

type registered struct {
	ledger.Relay
	reachable    bool
	checking     bool
	answered     bool // since this authority started
	checkAt      time.Time
	closedPorts  []Port
	failingSince time.Time // zero if the last handshake worked
}

func (r *registered) available() bool { return r.reachable && !r.Leaving }

func newRegistry(epoch time.Duration) *registry {
	return &registry{
		checkEvery: min(max(epoch/2, 5*time.Second), 10*time.Minute),
		absence:    min(max(epoch/4, 15*time.Second), 5*time.Minute),
		wake:       make(chan struct{}, 1), relays: map[keys.ID]*registered{},
	}
}

// offer takes a descriptor from its relay.
func (g *registry) offer(relay ledger.Relay, now time.Time) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	held := g.relays[relay.ID]
	switch {
	case held != nil && held.Descriptor == relay.Descriptor:
		return nil
	case held != nil && held.Revision >= relay.Revision:
		return supersededError(held.Signed)
	case held == nil && len(g.relays) >= maxRegistered && !g.evict():
		return errRegistryFull
	}
	g.put(relay, now)
	return nil
}

// learn takes the agreed descriptors. One that is new here counts as reachable
// until shown otherwise, so that an authority's restart drops no relay.
func (g *registry) learn(agreed map[keys.ID]ledger.Relay, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, relay := range agreed {
		if held := g.relays[id]; held == nil {
			g.put(relay, now).reachable = true
		} else if held.Revision < relay.Revision {
			g.put(relay, now)
		}
	}
}

// put needs mu.
func (g *registry) put(relay ledger.Relay, now time.Time) *registered {
	held := g.relays[relay.ID]
	if held == nil {
		held = &registered{}
		g.relays[relay.ID] = held
	}
	if held.Addr != relay.Addr || held.Addr6 != relay.Addr6 || !held.reachable {
		held.checkAt, held.closedPorts = now, nil
		g.nudge()
	}
	held.Relay = relay
	g.changes.set(struct{}{})
	return held
}

func (g *registry) nudge() {
	select {
	case g.wake <- struct{}{}:
	default:
	}
}

// evict forgets a relay that does not answer. It needs mu.
func (g *registry) evict() bool {
	for id, held := range g.relays {
		if !held.available() {
			delete(g.relays, id)
			return true
		}
	}
	return false
}

// due returns up to limit relays to try a handshake with, and when more are due.
// Each needs a call to checked.
func (g *registry) due(now time.Time, limit int) (relays []weights.Candidate, next time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	next = now.Add(g.checkEvery)
	for _, held := range g.relays {
		switch {
		case held.checking:
		case !held.checkAt.After(now) && len(relays) < limit:
			held.checking = true
			relays = append(relays, held.Candidate())
		case held.checkAt.Before(next):
			next = held.checkAt
		}
	}
	return relays, next
}

func (g *registry) checked(tried weights.Candidate, answered bool, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	held := g.relays[tried.ID]
	if held == nil {
		return
	}
	defer g.nudge()
	held.checking = false
	if held.Addr != tried.Addr {
		return
	}
	was, wait := held.reachable, g.checkEvery
	if answered {
		held.reachable, held.answered, held.failingSince = true, true, time.Time{}
	} else {
		if held.failingSince.IsZero() {
			held.failingSince = now
		}
		failing := now.Sub(held.failingSince)
		held.reachable = was && failing < g.absence
		wait = min(wait, 200*time.Millisecond+failing/4)
		if failing > forgetAfter {
			delete(g.relays, tried.ID)
		}
	}
	held.checkAt = now.Add(wait/2 + rand.N(wait))
	if held.reachable != was {
		g.changes.set(struct{}{})
	}
}

func (g *registry) setClosedPorts(tried weights.Candidate, closed []Port) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if held := g.relays[tried.ID]; held != nil && held.Addr == tried.Addr && held.Addr6 == tried.Addr6 {
		held.closedPorts = closed
	}
}

// deadAddr6 returns the relays that answer, but not at their second address.
func (g *registry) deadAddr6() (relays []keys.ID) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, held := range g.relays {
		if held.available() && slices.Contains(held.closedPorts, Port{"udp", held.Addr6}) {
			relays = append(relays, id)
		}
	}
	return relays
}

// reachable returns the relays to measure and report.
func (g *registry) reachable() (relays []weights.Candidate) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, held := range g.relays {
		if held.available() {
			relays = append(relays, held.Candidate())
		}
	}
	return relays
}

// mostHaveAnswered reports whether every relay that doc lists has been tried since the start, and those
// that answered have most of the capacity that still counts as reachable. doc may be nil.
func (g *registry) mostHaveAnswered(doc *consensus.Document) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	var answered, reachable uint64
	for id, held := range g.relays {
		capacity := uint64(1)
		if doc != nil && doc.Lookup(id) != nil {
			if !held.answered && held.failingSince.IsZero() {
				return false
			}
			capacity += uint64(doc.Lookup(id).CapacityKbit)
		}
		if held.answered {
			answered += capacity
		}
		if held.answered || held.reachable {
			reachable += capacity
		}
	}
	return 2*answered > reachable
}

// newerThan returns the reachable relays' descriptors that say something new.
func (g *registry) newerThan(agreed map[keys.ID]ledger.Relay) (signed [][]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, held := range g.relays {
		old := agreed[id]
		newer := held.Revision > old.Revision || old.Signed == nil
		old.Revision = held.Revision
		if held.reachable && newer && old.Descriptor != held.Descriptor {
			signed = append(signed, held.Signed)
		}
	}
	return signed
}

func (g *registry) lookup(id keys.ID) (registered, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if held := g.relays[id]; held != nil {
		return *held, true
	}
	return registered{}, false
}

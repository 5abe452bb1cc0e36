package authority

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

const (
	maxRegistered = 2 * consensus.MaxRelays
	// An unreachable relay that fails every handshake for this long is forgotten. If it is alive, it publishes again.
	forgetAfter = 2 * time.Hour
	// A relay counts as unreachable only after this many handshakes in a row were unanswered. The first may have begun in an outage.
	leastUnanswered = 2
	// A relay that follows the consensus is at most lagEpochs and lagTime behind it.
	lagEpochs, lagTime = 2, time.Minute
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
	// own are this machine's addresses.
	own []netip.Addr
	// routesFailed says that many witnesses answer only by a detour. Drills and service probes then say nothing of the relays.
	routesFailed atomic.Bool

	mu     sync.Mutex
	relays map[keys.ID]*registered
	// heard is the last answer of any relay, and heardAfar that of one on another machine.
	heard, heardAfar hearing
}

type hearing struct {
	from weights.Candidate
	at   time.Time
}

// outcome is what a handshake showed.
type outcome int

const (
	failed     outcome = iota // which may be this authority's fault
	unanswered                // while others answered
	answered
)

type registered struct {
	ledger.Relay
	reachable    bool
	checking     bool
	forgotten    bool  // the operator has said that its present silence is no cut
	answered     bool  // since this authority started
	shown        shown // at its last answer
	unanswered   int   // handshakes in a row
	answeredAt   time.Time
	hailedAt     time.Time // its last answer by a detour
	checkAt      time.Time
	closedPorts  []Port
	failingSince time.Time // zero if the last handshake worked
}

// shown is the newest header that a relay holds, genuine or not.
type shown struct {
	epoch  uint64
	lacked bool // by this authority, at that time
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
		g.retry(held, now)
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

// retry brings forward the next handshake with a relay that failed its last. It needs mu.
func (g *registry) retry(held *registered, now time.Time) {
	if !held.failingSince.IsZero() && held.checkAt.After(now) {
		held.checkAt = now
		g.nudge()
	}
}

// retryAgreed gives the agreed relays that are failing a chance to answer before a vote.
func (g *registry) retryAgreed(agreed map[keys.ID]ledger.Relay, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id := range agreed {
		if held := g.relays[id]; held != nil {
			g.retry(held, now)
		}
	}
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

// atStake reports whether a relay has failed for so long that it matters whose fault that is.
func (g *registry) atStake(id keys.ID, now time.Time) bool {
	held, _ := g.lookup(id)
	return held.reachable && !held.failingSince.IsZero() && now.Sub(held.failingSince) >= g.absence/2
}

// mayBeBeyondACut reports whether a relay's silence is shared, by another relay and by most of the capacity that doc lists.
func (g *registry) mayBeBeyondACut(id keys.ID, doc *consensus.Document, now time.Time) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	silent := g.relays[id]
	if silent == nil || doc == nil || silent.forgotten {
		return false
	}
	var heard, all uint64
	shared := false
	for i := range doc.Relays {
		if held, capacity := g.relays[doc.Relays[i].ID], uint64(doc.Relays[i].CapacityKbit); held != nil && held.available() {
			answered := held.answeredAt.After(silent.failingSince) || held != silent && g.detoured(held, now)
			all, heard, shared = all+capacity, heard+capacity*uint64(count(answered)), shared || !answered && held != silent
		}
	}
	return shared && 2*heard < all
}

// forgetSilent ends the wait for the relays that are silent now, and returns how many those are.
func (g *registry) forgetSilent(now time.Time) (silent int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, held := range g.relays {
		if held.available() && !held.failingSince.IsZero() && !g.detoured(held, now) {
			held.forgotten, silent = true, silent+1
			g.retry(held, now)
		}
	}
	return silent
}

// overdue returns how many of doc's relays are kept although they have long been silent, since they may be beyond a cut.
func (g *registry) overdue(doc *consensus.Document, now time.Time) (relays int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, held := range g.relays {
		long := !held.failingSince.IsZero() && now.Sub(held.failingSince) > 2*(g.absence+g.checkEvery)
		relays += count(long && held.available() && !held.forgotten && !g.detoured(held, now) && doc.Lookup(id) != nil)
	}
	return relays
}

func (g *registry) afar(addr netip.AddrPort) bool {
	return !slices.Contains(g.own, addr.Addr().Unmap())
}

// lastHeard returns the relay that answered last, and when. The time is zero if none has. Relays on this
// machine answer even while it is cut off, so they count only where they are half of the network.
func (g *registry) lastHeard() (weights.Candidate, time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var afar, all int
	for _, held := range g.relays {
		afar, all = afar+count(held.reachable && g.afar(held.Addr)), all+count(held.reachable)
	}
	if 2*afar > all {
		return g.heardAfar.from, g.heardAfar.at
	}
	return g.heard.from, g.heard.at
}

func (g *registry) checked(tried weights.Candidate, result outcome, now time.Time) {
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
	if result == answered {
		held.reachable, held.answered, held.failingSince, held.unanswered = true, true, time.Time{}, 0
		held.answeredAt, held.forgotten = now, false
		if g.heard = (hearing{tried, now}); g.afar(tried.Addr) {
			g.heardAfar = g.heard
		}
	} else {
		if held.failingSince.IsZero() {
			held.failingSince = now
		}
		held.unanswered = count(result == unanswered && !g.detoured(held, now)) * (held.unanswered + 1)
		failing := now.Sub(held.failingSince)
		held.reachable = was && (failing < g.absence || held.unanswered < leastUnanswered)
		if wait = min(wait, 200*time.Millisecond+failing/4); held.reachable {
			wait = min(wait, g.absence/4)
		} else if failing > forgetAfter {
			delete(g.relays, tried.ID)
		}
	}
	held.checkAt = now.Add(wait/2 + rand.N(wait))
	if held.reachable != was {
		g.changes.set(struct{}{})
	}
}

func (g *registry) setShown(id keys.ID, header shown) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if held := g.relays[id]; held != nil {
		held.shown = header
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

// vouchers returns what the relays that doc lists have said since the start: whether all have been tried, and
// whether most of their capacity has shown epoch or one just before it, skipped numbers aside, and nothing later. If doc is nil or lists none, those that call in stand for them.
// A relay that remembers nothing vouches only for a founding or, if the disk is noted, for the first epochs, which it may not have fetched yet.
func (g *registry) vouchers(doc *consensus.Document, epoch, skipped uint64, noted bool) (allTried, most bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var vouched, all uint64
	oldest := min(uint64(count(!noted)), epoch)
	if doc != nil {
		oldest = max(oldest, epoch-min(epoch, skipped+lagEpochs+uint64(lagTime/doc.Length)))
	}
	weigh := func(held *registered, capacity uint64) {
		if all += capacity; held != nil && held.answered && held.shown.epoch >= oldest && (!held.shown.lacked || held.shown.epoch <= epoch) {
			vouched += capacity
		}
	}
	if doc == nil || len(doc.Relays) == 0 {
		for _, held := range g.relays {
			weigh(held, uint64(count(held.answered || held.reachable)))
		}
		return true, 2*vouched > all
	}
	for i := range doc.Relays {
		held := g.relays[doc.Relays[i].ID]
		if held != nil && !held.answered && held.failingSince.IsZero() {
			return false, false
		}
		weigh(held, uint64(doc.Relays[i].CapacityKbit))
	}
	return true, 2*vouched > all
}

// mostHold reports whether an epoch or a later one is held by most of the capacity that doc lists, and that answers.
func (g *registry) mostHold(doc *consensus.Document, epoch uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	var holding, all uint64
	for i := range doc.Relays {
		if held, capacity := g.relays[doc.Relays[i].ID], uint64(doc.Relays[i].CapacityKbit); held != nil && held.failingSince.IsZero() {
			all, holding = all+capacity, holding+capacity*uint64(count(held.shown.epoch >= epoch))
		}
	}
	return 2*holding > all
}

// newerThan returns the reachable relays' descriptors that are newer than the agreed ones. That includes one which
// says the same, since another authority may hold a change that it undoes.
func (g *registry) newerThan(agreed map[keys.ID]ledger.Relay) (signed [][]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, held := range g.relays {
		if old, known := agreed[id]; held.reachable && (!known || held.Revision > old.Revision) {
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

func (g *registry) sightings(wanted func(*registered) bool) (relays []directory.Sighting) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for id, held := range g.relays {
		if wanted(held) {
			relays = append(relays, directory.Sighting{ID: id, Addr: held.Addr, Addr6: held.Addr6})
		}
	}
	return relays
}

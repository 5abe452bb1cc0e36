package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/deque"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// A link that stays silent is opened afresh. Its circuits outlast it.
var entryPolicy = link.Policy{Patience: time.Minute, IdleLimit: 2 * time.Minute, Whole: true}

// keepAliveGrace lets a stream's own heartbeat go first, which makes the link's needless.
const keepAliveGrace = 500 * time.Millisecond

// guard is one of a user's entries, with the link to it and the circuits on that.
type guard struct {
	savedGuard
	user     *User
	relay    consensus.Relay
	link     *link.Link // nil until needed
	circuits map[uint32]*Conn
	tests    map[uint32]*test
	mirrors  map[uint32]*pipe.Direct
	served   bool // its link has brought a cell
	// beacon says that it is asked only whether the user's network works.
	beacon bool
	// asGiven says that its address may be newer than the one in the consensus that is held.
	asGiven bool
	// standIn says that it is offered as one of the visit's stand-ins.
	standIn bool
	lastID  uint32
	route   *routeWatch // nil without a link, or if the socket has one route
	timer   clock.Timer

	absence      absence
	trouble      trouble
	slow         silence.Memory // its silences that ended
	closedFor    reason.Code    // why the last link ended
	leavingUntil clock.Time     // follows the entry's word that it is shutting down
	askedAt      clock.Time     // with a ping or a handshake
	pingedAt     clock.Time
	resetUntil   clock.Time // how long a Close waits for the latest reset
	exitHeardAt  clock.Time // by any of its circuits
	toldOffline  bool

	askedLegs int
	turns     [queuedIdle + 1]deque.Deque[*Conn]
	serving   *Conn // whose turn it is
}

// passingGuard returns a guard that is not kept, so that no session uses it.
func (u *User) passingGuard(r consensus.Relay) *guard {
	return &guard{savedGuard: savedGuard{ID: r.ID}, user: u, relay: r}
}

func (g *guard) sortedCircuits() []*Conn {
	return slices.SortedFunc(maps.Values(g.circuits), func(a, b *Conn) int { return cmp.Compare(a.id, b.id) })
}

func (g *guard) unused() bool { return g.link == nil && len(g.circuits) == 0 }

func (g *guard) crowded() bool { return g.link != nil && g.link.Crowded() }

func (g *guard) onSlowLine() bool { return g.link != nil && g.link.Slow() }

func (g *guard) nextID() uint32 {
	g.lastID++
	return g.lastID
}

// connect opens the link if there is none, or if an idle one still calls an address that the entry has left.
func (g *guard) connect() error {
	if g.beacon {
		g.enlist()
	}
	if g.link != nil && (g.link.Open() || len(g.circuits)+len(g.tests) > 0) {
		return nil
	}
	c := g.user.client
	if listed := c.directory.Lookup(g.ID); listed != nil && !g.asGiven {
		g.relay = *listed
	}
	if g.link != nil && g.link.Addr() != g.relay.Addr {
		g.link.Abandon()
	}
	if g.link != nil {
		return nil
	}
	key, err := g.ID.LinkKey()
	if err == nil {
		g.link, err = c.endpoint.Dial(g.relay.Addr, key, entryPolicy)
	}
	if err != nil {
		return &reason.Error{Code: reason.EntryLost}
	}
	if g.circuits == nil {
		g.circuits, g.tests, g.mirrors = map[uint32]*Conn{}, map[uint32]*test{}, map[uint32]*pipe.Direct{}
	}
	g.link.Owner, g.link.Capacity = g, int64(g.relay.CapacityKbit)*1000
	g.trouble.seen = link.Traffic{}
	g.watchRoute()
	return nil
}

// destroy tells the entry to forget a circuit.
func (g *guard) destroy(id uint32) {
	if g.link != nil {
		g.link.Send(g.user.client.endpoint.Cells.New(cell.Destroy, id).Append(byte(reason.Closed)))
	}
}

// askSince makes the entry owe an answer to something sent no earlier than a given time.
func (g *guard) askSince(since clock.Time) {
	if g.askedAt < since {
		g.askedAt = g.user.client.endpoint.Now()
	}
	if g.connect() == nil && g.link.Open() && g.pingedAt < since {
		g.ping()
	}
}

func (g *guard) ping() {
	g.pingedAt = g.user.client.endpoint.Now()
	g.link.Ping()
}

func (g *guard) wakeBy(due clock.Time) {
	g.user.client.endpoint.Timers.WakeBy(&g.timer, g, clock.Lazy(due))
}

// Wake implements clock.Waker. It keeps the link alive, gives queued circuits their turns, and
// moves the circuits of an entry that is absent.
func (g *guard) Wake(now clock.Time) {
	u := g.user
	if g.beacon || !slices.Contains(u.guards, g) { // or a mirror
		return
	}
	g.checkAbsence(now)
	g.troubled() // which dates a loss
	if offline := g.seemsOffline(); offline != g.toldOffline {
		g.toldOffline = offline
		u.client.onChange()
	}
	if g.absent() {
		g.failOver()
	} else if g.silent() && g.opening() && len(g.circuits) > 0 && u.circuits > 0 {
		_, _ = u.entry(u.client.directory.Current(), keys.ID{}) // which may open links to the stand-ins
	}
	g.serveTurns()
	owes := g.link == nil || g.link.Silence() > 0 || !g.link.Open() || g.silent()
	switch quiet := max(g.heardAt(), g.pingedAt) + u.client.keepAlive + keepAliveGrace; {
	case len(g.circuits) == 0 && (u.circuits == 0 || !owes || g.link == nil || g.absent()):
	case owes && g.silent():
		g.wakeBy(now + min(max((now-g.absence.Since)/40, entryPoll), slowestEntryPoll))
	case owes:
		g.wakeBy(now + max(g.patienceLeft(now), entryPoll))
	case now >= quiet:
		g.ping()
		g.wakeBy(now + u.client.keepAlive)
	default:
		g.wakeBy(quiet)
	}
}

// failOver gives each circuit of an absent entry to the one that stands in, with its middles and its exit.
func (g *guard) failOver() {
	if g.user.circuits == 0 || len(g.circuits) == 0 {
		return
	}
	doc := g.user.client.directory.Current()
	next, err := g.user.bestOf(g.user.offered(doc, g.ID), g.ID)
	if err != nil || next.absent() {
		g.user.client.overdue() // a newer consensus may offer others
		return
	}
	for _, c := range g.sortedCircuits() {
		if c.session == nil {
			continue
		}
		if other := g.user.entryFor(c, doc, next); other != nil {
			c.moveTo(other)
		} else {
			c.desert()
		}
	}
}

func (g *guard) linkSilent() {
	g.trouble.until = g.user.client.endpoint.Now() + troubleMemory
	g.wakeBy(g.user.client.endpoint.Now())
	g.route.resume()
}

func (g *guard) receive(c *cell.Cell) {
	g.route.resume()
	g.served = true
	if g.absence.Waiting() {
		g.endSilence(g.user.client.endpoint.Now())
	}
	circuit, tested, mirror := g.circuits[c.Circuit], g.tests[c.Circuit], g.mirrors[c.Circuit]
	switch {
	case circuit != nil:
		circuit.receive(c)
		return
	case tested != nil:
		tested.conn.receiveTest(tested, c)
		return
	case mirror != nil && c.Kind == cell.Mirror:
		mirror.Receive(c, 0, true)
		return
	case mirror != nil && c.Kind == cell.Destroy:
		mirror.Fail(&reason.Error{Code: reason.Reset})
	}
	g.user.client.endpoint.Cells.Free(c)
}

// linkClosed has the circuits set up their legs again, on a new link.
func (g *guard) linkClosed(why reason.Code) {
	now := g.user.client.endpoint.Now()
	g.route.stop()
	full := why == reason.Reset && !g.served && !g.link.Forgotten() // an entry that has no room for a link says goodbye at once
	g.route, g.link, g.closedFor, g.served = nil, nil, why, false
	if why != reason.Silent && why != reason.Version {
		g.absence = absence{}
	} else if !g.absence.Waiting() {
		g.absence = absenceSince(now, now, silence.Late)
	}
	for _, id := range slices.Sorted(maps.Keys(g.mirrors)) {
		g.mirrors[id].Fail(&reason.Error{Code: g.problem()})
	}
	for _, circuit := range g.sortedCircuits() {
		if full && !circuit.built() {
			circuit.refusal = reason.Error{Code: reason.Overloaded}
			circuit.beTentative(now)
		}
		circuit.loseEntry()
	}
	if len(g.circuits) > 0 {
		g.wakeBy(now)
	}
}

func (g *guard) close() {
	for _, circuit := range g.sortedCircuits() {
		circuit.noteClosing()
		circuit.Pipe.Abort(reason.Closed)
	}
	g.user.client.endpoint.Timers.Stop(&g.timer)
	if l := g.link; l != nil {
		if l.Open() && g.lastID > 0 {
			g.user.client.endpoint.Transmit()
		}
		l.Close()
	}
}

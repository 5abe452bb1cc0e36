package client

import (
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

const (
	// New circuits use a spare entry while the usual one has been silent this long.
	entrySilence = 4 * time.Second
	downPeriod   = time.Minute
	// keepAlive holds a NAT's mapping open while there are circuits. Sweeps add up to 5 s.
	keepAlive = 22 * time.Second
)

var entryPolicy = link.Policy{Patience: patience, IdleLimit: 2 * time.Minute, Whole: true}

// guard is one of a user's entries, with the link to it and the circuits on that.
type guard struct {
	savedGuard
	user     *User
	relay    consensus.Relay
	link     *link.Link // nil until needed
	circuits map[uint32]*Conn
	mirrors  map[uint32]*pipe.Direct
	lastID   uint32
	// A guard is avoided for a while after its link timed out, or it said that it is leaving.
	downUntil, leavingUntil clock.Time
	// A spare first answered at answeredAt, after it was asked to stand in at askedAt.
	askedAt, answeredAt clock.Time
}

func (g *guard) down() bool {
	now := g.user.client.endpoint.Now()
	if g.link != nil && g.link.Open() && g.link.Silence() == 0 {
		g.downUntil = 0
	}
	return now < max(g.downUntil, g.leavingUntil) || g.link != nil && g.link.Silence() >= entrySilence
}

// standsIn reports whether this spare should be used. It must have answered while
// the usual entry was asked too and did not, or the outage may be the user's own.
func (g *guard) standsIn(usual *guard) bool {
	const margin = time.Second // for the usual entry's next probe
	now := g.user.client.endpoint.Now()
	if now < usual.leavingUntil {
		return true
	}
	if g.connect() != nil || usual.connect() != nil {
		return false
	}
	if g.askedAt == 0 || g.askedAt < usual.heardAt() {
		g.askedAt, g.answeredAt = now, 0
		g.link.Ping()
	}
	if g.answeredAt == 0 && g.heardAt() > g.askedAt {
		g.answeredAt = g.heardAt()
	}
	return g.answeredAt != 0 && now-g.answeredAt > margin
}

func (g *guard) heardAt() clock.Time {
	if !g.link.Open() {
		return 0
	}
	return g.link.HeardAt()
}

func (g *guard) nextID() uint32 {
	g.lastID++
	return g.lastID
}

// connect opens the link if there is none.
func (g *guard) connect() error {
	if g.link != nil {
		return nil
	}
	c := g.user.client
	if listed := c.directory.Lookup(g.ID); listed != nil {
		g.relay = *listed
	}
	key, err := g.ID.LinkKey()
	if err == nil {
		g.link, err = c.endpoint.Dial(g.relay.Addr, key, entryPolicy)
	}
	if err != nil {
		return &reason.Error{Code: reason.EntryLost}
	}
	if g.circuits == nil {
		g.circuits, g.mirrors = map[uint32]*Conn{}, map[uint32]*pipe.Direct{}
	}
	g.link.Owner, g.link.Capacity = g, int64(g.relay.CapacityKbit)*1000
	g.keepAlive()
	return nil
}

func (g *guard) keepAlive() {
	if g.link != nil {
		g.link.KeepAlive = keepAlive * time.Duration(min(len(g.circuits), 1))
	}
}

// linkSilent turns to the entry's other address when a handshake gets no answer.
func (g *guard) linkSilent() {
	if !g.link.Open() && g.relay.Addr6.IsValid() {
		other := g.relay.Addr6
		if g.link.Addr() == other {
			other = g.relay.Addr
		}
		g.link.Redirect(other)
	}
}

func (g *guard) receive(c *cell.Cell) {
	circuit, mirror := g.circuits[c.Circuit], g.mirrors[c.Circuit]
	switch {
	case circuit != nil:
		circuit.receive(c)
		return
	case mirror != nil && c.Kind == cell.Mirror:
		mirror.Receive(c, 0, true)
		return
	case mirror != nil && c.Kind == cell.Destroy:
		mirror.Fail(&reason.Error{Code: reason.Reset})
	}
	g.user.client.endpoint.Cells.Free(c)
}

// linkClosed ends the circuits if the entry is gone. If it has only forgotten the
// link, they set up their legs again, and carry on with the same exit.
func (g *guard) linkClosed(why reason.Code) {
	if g.link, g.askedAt = nil, 0; why == reason.Silent {
		g.downUntil = g.user.client.endpoint.Now() + downPeriod
	}
	for _, mirror := range g.mirrors {
		mirror.Fail(&reason.Error{Code: reason.EntryLost})
	}
	for _, circuit := range g.circuits {
		if why == reason.Silent {
			circuit.fail(reason.EntryLost)
		} else {
			circuit.loseEntry()
		}
	}
}

func (g *guard) close() {
	for _, circuit := range g.circuits {
		circuit.Pipe.Abort(reason.Closed)
	}
	if l := g.link; l != nil {
		g.user.client.endpoint.Transmit()
		l.Close()
	}
}

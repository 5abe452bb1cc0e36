package client

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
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
	route    *routeWatch // nil without a link, or if the socket has one route
	absence  absence
	// leavingUntil follows the entry's word that it is shutting down.
	leavingUntil clock.Time
	pingedAt     clock.Time
	toldOffline  bool
	timer        clock.Timer
}

func (g *guard) sortedCircuits() []*Conn {
	return slices.SortedFunc(maps.Values(g.circuits), func(a, b *Conn) int { return cmp.Compare(a.id, b.id) })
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
	g.watchRoute()
	return nil
}

func (g *guard) linkSilent() {
	g.wakeBy(g.user.client.endpoint.Now())
	g.route.resume()
}

func (g *guard) receive(c *cell.Cell) {
	g.route.resume()
	circuit, mirror := g.circuits[c.Circuit], g.mirrors[c.Circuit]
	switch {
	case circuit != nil:
		if c.Kind == cell.Created {
			g.user.noteUse(g)
		}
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
	g.route.stop()
	g.route = nil
	g.link = nil
	if why == reason.Silent {
		g.absence.noticedAt = cmp.Or(g.absence.noticedAt, g.user.client.endpoint.Now())
	}
	for _, id := range slices.Sorted(maps.Keys(g.mirrors)) {
		g.mirrors[id].Fail(&reason.Error{Code: reason.EntryLost})
	}
	for _, circuit := range g.sortedCircuits() {
		if why == reason.Silent {
			circuit.failForOutage()
		} else {
			circuit.loseEntry()
		}
	}
}

func (g *guard) close() {
	for _, circuit := range g.sortedCircuits() {
		circuit.closing.behind = true // the user has waited for its closing to be answered
		circuit.Pipe.Abort(reason.Closed)
	}
	g.user.client.endpoint.Timers.Stop(&g.timer)
	if l := g.link; l != nil {
		g.user.client.endpoint.Transmit()
		l.Close()
	}
}

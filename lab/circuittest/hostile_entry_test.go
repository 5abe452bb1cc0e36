package circuittest

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
	"lanternpost/lab/netem"
)

type linkEnd struct {
	link *link.Link
	id   uint32
}

// playedCircuit is what a played entry knows of a circuit. It is told the exit, as an
// accomplice would tell it which circuits are its own.
type playedCircuit struct {
	entry  *playedEntry
	client linkEnd
	legs   [onion.MaxLegs]linkEnd
	labels [onion.MaxLegs]byte
	exit   keys.ID
	began  time.Time
	// deliver passes on the cell that is being judged. It may be called later, under the entry's lock.
	deliver func()
	// What the client sent, for replay.
	extends   [][]byte
	firstData []byte
}

// playedEntry is an entry whose conduct a test chooses.
type playedEntry struct {
	*puppet
	// pass says whether a cell goes on.
	pass     func(circuit *playedCircuit, c *cell.Cell, forward bool) bool
	circuits []*playedCircuit
	byEnd    map[linkEnd]*playedCircuit
	middles  map[keys.ID]*link.Link
	lastID   uint32
}

func (n *Network) playEntry(node *Node, pass func(*playedCircuit, *cell.Cell, bool) bool) *playedEntry {
	e := &playedEntry{
		puppet: n.newPuppet(n.listen(node.Listed.Addr), node.identity), pass: pass,
		byEnd: map[linkEnd]*playedCircuit{}, middles: map[keys.ID]*link.Link{},
	}
	e.do(func() { e.onCell = e.take })
	return e
}

func (e *playedEntry) sendTo(to linkEnd, kind cell.Kind, body ...byte) {
	if to.link != nil {
		to.link.Send(e.Cells.New(kind, to.id).Append(body...))
	}
}

func (e *playedEntry) take(l *link.Link, c *cell.Cell) {
	from := linkEnd{l, c.Circuit}
	circuit, kind, body := e.byEnd[from], c.Kind, slices.Clone(c.Body())
	switch {
	case kind == cell.Extend:
		e.extend(from, body)
		return
	case circuit == nil:
		return
	case from != circuit.client:
		slot := slices.Index(circuit.legs[:], from)
		if slot < 0 || kind == cell.Destroy {
			return
		}
		label := circuit.labels[slot]
		circuit.deliver = func() { e.sendTo(circuit.client, kind, append([]byte{label}, body...)...) }
	case kind == cell.Destroy:
		circuit.dropLegs()
		return
	default:
		circuit.deliver = func() {
			if circuit.firstData == nil {
				circuit.firstData = body
			}
			circuit.forward(body)
		}
	}
	if e.pass(circuit, c, from == circuit.client) {
		circuit.deliver()
	}
}

func (e *playedEntry) extend(from linkEnd, body []byte) *playedCircuit {
	x := testkit.Must(onion.ParseExtend(body))
	middle, circuit := e.network.Node(x.Middle), e.byEnd[from]
	if circuit == nil {
		order, _, _ := (&onion.Responder{ID: x.Middle, Keys: []crypt.Pair{middle.onion}}).OpenCreate(x.Create)
		circuit = &playedCircuit{entry: e, client: from, exit: order.Exit, began: time.Now()}
		e.byEnd[from], e.circuits = circuit, append(e.circuits, circuit)
	}
	if l := e.middles[x.Middle]; l == nil || e.Now()-l.HeardAt() > 9*time.Minute {
		e.middles[x.Middle] = e.dial(middle)
	}
	e.lastID++
	leg := linkEnd{e.middles[x.Middle], e.lastID}
	circuit.legs[x.Slot], circuit.labels[x.Slot], circuit.extends = leg, x.Label(), append(circuit.extends, body)
	e.byEnd[leg] = circuit
	e.sendTo(leg, cell.Create, x.Create...)
	return circuit
}

func (c *playedCircuit) forward(body []byte) {
	route := split.Route(body)
	for place := range route.Copies() {
		c.entry.sendTo(c.legs[route.Rank(place)], cell.Data, body[split.RouteSize:]...)
	}
}

func (c *playedCircuit) dropLegs() {
	for slot, leg := range c.legs {
		c.entry.sendTo(leg, cell.Destroy, byte(reason.Closed))
		c.legs[slot] = linkEnd{}
	}
}

// sayLegsDown tells the client, unsealed, why it has no leg.
func (c *playedCircuit) sayLegsDown(why reason.Code) {
	for _, label := range c.labels {
		c.entry.sendTo(c.client, cell.LegDown, append([]byte{label}, onion.Verdict{Code: why, RetryAfter: 3 * time.Second}.Encode()...)...)
	}
}

// withPlayedEntry has 20 exits, of which node 1 is the accomplice. Every client draws
// node 0 as its first entry, and node 6 is an honest one.
func withPlayedEntry() []Spec {
	specs := append(Standard(20, 1), Spec{Side: consensus.Entry, Mbit: 20})
	specs[0].Absent, specs[0].Mbit = true, 2_000_000
	for range 19 {
		specs = append(specs, Spec{Side: consensus.Exit, Mbit: 20})
	}
	return spread(specs)
}

// sabotages are ways to fail a circuit. Each says whether a cell goes on.
var sabotages = map[string]func(circuit *playedCircuit, c *cell.Cell, forward bool) bool{
	"it drops all that the exit sends": func(_ *playedCircuit, c *cell.Cell, forward bool) bool {
		return forward || c.Kind == cell.Created
	},
	"it passes the build and no data": func(_ *playedCircuit, c *cell.Cell, _ bool) bool { return c.Kind != cell.Data },
	"it passes only short cells back": func(_ *playedCircuit, c *cell.Cell, forward bool) bool {
		return forward || c.Kind != cell.Data || c.Len() < 200
	},
	"it passes only short cells forward": func(_ *playedCircuit, c *cell.Cell, forward bool) bool { return !forward || c.Len() < 200 },
	"it says that the middles are silent": func(circuit *playedCircuit, _ *cell.Cell, forward bool) bool {
		if !forward {
			circuit.sayLegsDown(reason.Silent)
		}
		return false
	},
	"it says that the exit is lost": func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
		if c.Kind == cell.Joined {
			circuit.sayLegsDown(reason.ExitLost)
		}
		return c.Kind == cell.Created
	},
	"it serves only the authorities' probes": func(*playedCircuit, *cell.Cell, bool) bool { return false },
	"it feigns overload": func(circuit *playedCircuit, _ *cell.Cell, forward bool) bool {
		if !forward {
			circuit.sayLegsDown(reason.Overloaded)
		}
		return false
	},
	"it forgets the circuit again and again": func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
		if c.Kind == cell.Joined {
			circuit.entry.sendTo(circuit.client, cell.Destroy, byte(reason.Unknown))
		}
		return c.Kind == cell.Created
	},
}

// Each is played for a whole term, or until the entry is passed over.
func TestAMessageGetsPastAStallingEntryWithItsExit(t *testing.T) {
	t.Parallel()
	for name, sabotage := range sabotages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
				n.playEntry(n.Nodes[0], sabotage)
				s, began := n.newSource(t, n.hostInbox(new(atomic.Bool))), time.Now()
				// The loss of the exit's long cells shows only once the exit has resent them.
				limit := 3 * time.Second
				if name == "it passes only short cells back" {
					limit = 14 * time.Second
				}
				if !s.send(t, limit) {
					t.Errorf("the first message had no receipt in %v", limit)
				}
				t.Logf("the first message took %v", time.Since(began))
				for time.Since(began) < shortestTerm {
					if time.Sleep(20 * time.Second); !s.send(t, time.Second) {
						t.Fatal("a later message waited too")
					}
				}
				if shown := s.exitsShown(); shown != 1 {
					t.Errorf("the entry got %d draws", shown)
				}
			})
		})
	}
}

// Users give up after one and a half seconds and start again, each time with a new draw.
func TestAnEntryStallsFewOfAUsersShortRuns(t *testing.T) {
	t.Parallel()
	for name, sabotage := range sabotages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
				n.playEntry(n.Nodes[0], sabotage)
				s, stalled := n.newSource(t, n.hostInbox(new(atomic.Bool))), 0
				for range 27 {
					if !s.send(t, 1700*time.Millisecond) {
						stalled++
					}
					s.stop()
					time.Sleep(time.Minute)
					s.start(t)
				}
				if stalled > 3 {
					t.Errorf("it stalled %d runs of 27", stalled)
				}
			})
		})
	}
}

// Each circuit works at first, and is spoilt while it waits for the next message.
func TestAnEntryThatSpoilsIdleCircuitsGetsNoDraws(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, _ *cell.Cell, _ bool) bool {
			return time.Since(circuit.began) < 13*time.Minute
		})
		// The inbox's host hangs up now and then too, as it would on a connection that an entry has held up.
		s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn {
			time.AfterFunc(20*time.Minute, func() { _ = conn.Close() })
			return conn
		}))
		s.send(t, time.Minute)
		time.Sleep(2 * time.Hour)
		if status, _ := s.stream.Status(); s.exitsShown() != 1 || s.connections.Load() < 5 {
			t.Errorf("%d draws in %d connections, and the stream is %+v", s.exitsShown(), s.connections.Load(), status)
		}
	})
}

// The entry falls silent for each circuit that has another exit, and answers again soon.
func TestEntryThatFeignsDeathMovesNoMessageToAnotherExit(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		entry := n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return true })
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		for i := range 20 {
			entry.line.Set(netem.Settings{Mbit: 1000, CutIn: i > 0, CutOut: i > 0})
			if !s.send(t, 3*time.Second) {
				t.Fatal("the second entry did not stand in")
			}
			entry.line.Set(netem.Settings{Mbit: 1000})
			time.Sleep(15 * time.Second)
		}
		if shown := s.exitsShown(); shown > 1 {
			t.Errorf("one term's messages crossed %d exits", shown)
		}
	})
}

// The entry passes two long cells and holds back the inbox's, until the inbox hangs up for want of a hello.
func TestEntryCannotHaveTheInboxEndItsCircuitsForIt(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		passed := map[*playedCircuit]int{}
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
			switch age := time.Since(circuit.began); {
			case c.Kind != cell.Data || c.Len() < 200 || age > 60500*time.Millisecond:
				return true
			case forward:
				passed[circuit]++
				return passed[circuit] <= 2
			default:
				return age > 3*time.Second
			}
		})
		s := n.newSource(t, n.hostInboxBehind(func(conn net.Conn) net.Conn { return conn }))
		for began := time.Now(); time.Since(began) < shortestTerm; time.Sleep(time.Minute) {
			if !s.send(t, 15*time.Second) || s.exitsShown() != 1 {
				t.Fatalf("a message is waiting, or %d draws were made", s.exitsShown())
			}
		}
	})
}

package circuittest

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"flag"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/lab/netem"
	"lanternpost/internal/lab/testkit"
	"lanternpost/internal/message"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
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
	switch circuit := e.byEnd[from]; {
	case c.Kind == cell.Extend:
		e.extend(from, slices.Clone(c.Body()))
	case circuit == nil:
	case from != circuit.client:
		if slot := slices.Index(circuit.legs[:], from); slot >= 0 && c.Kind != cell.Destroy && e.pass(circuit, c, false) {
			e.sendTo(circuit.client, c.Kind, append([]byte{circuit.labels[slot]}, c.Body()...)...)
		}
	case c.Kind == cell.Destroy:
		circuit.dropLegs()
	case e.pass(circuit, c, true):
		if circuit.firstData == nil {
			circuit.firstData = slices.Clone(c.Body())
		}
		circuit.forward(c.Body())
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

// hostInbox runs an inbox that acknowledges every message, unless it hangs.
func (n *Network) hostInbox(hangs *atomic.Bool) message.Address {
	return n.hostInboxThat(func() bool { return !hangs.Load() })
}

func (n *Network) hostInboxThat(answers func() bool) message.Address {
	identity := keys.Generate()
	config := testkit.Must(message.ServerTLS(identity))
	return message.Address{Key: identity.ID(), HostPort: n.Host(func(raw net.Conn) {
		conn := tls.Server(raw, config)
		for last := (message.Position{}); ; {
			kind, body, err := message.ReadFrame(conn, func(int) error { return nil })
			if err != nil {
				return
			}
			answer := message.Frame{Kind: message.KindWelcome, Fields: message.Welcome{}}
			if kind == message.KindHello {
				hello, _, _ := message.Decode[message.Hello](body)
				last = hello.Saved
			} else {
				last = message.Position{Number: last.Number + 1, Hash: message.Hash(body)}
				answer = message.Frame{Kind: message.KindReceipt, Fields: last}
			}
			if answers() && message.WriteFrames(conn, answer) != nil {
				return
			}
		}
	})}
}

// source is a user who writes to an inbox, and notes which exit brings each receipt.
type source struct {
	network  *Network
	file     string
	inbox    message.Address
	line     *netem.Link
	client   *client.Client
	user     *client.User
	stream   *message.Stream
	lastExit atomic.Pointer[keys.ID]
	dials    atomic.Int32
}

type notedConn struct {
	*client.Conn
	source *source
}

func (c notedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && n < 200 { // not a handshake
		c.source.lastExit.Store(new(c.Path().Exit.ID))
	}
	return n, err
}

func (n *Network) newSource(t *testing.T, inbox message.Address) *source {
	s := &source{network: n, file: filepath.Join(t.TempDir(), "entry"), inbox: inbox}
	s.start(t)
	t.Cleanup(s.stop)
	return s
}

// start is a new run of the program, which remembers only its file.
func (s *source) start(t *testing.T) {
	socket, line := s.network.Socket(100)
	s.line = line
	s.client = client.New(client.Config{Socket: socket, Directory: s.network.Directory})
	s.user = testkit.Must(s.client.NewUser(s.file))
	session := s.user.NewSession()
	s.stream = message.Open(t.Context(), message.NewState(s.inbox, time.Now()), func(ctx context.Context) (net.Conn, error) {
		s.dials.Add(1)
		conn, err := session.Dial(ctx, s.inbox.HostPort, client.DialOptions{Impatient: true})
		if err != nil {
			return nil, err
		}
		return notedConn{conn, s}, nil
	})
}

func (s *source) stop() {
	_ = s.stream.Close()
	s.client.Close()
}

// send reports whether a message was saved within a time.
func (s *source) send(t *testing.T, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return testkit.Must(s.stream.Send(ctx, []byte("hello"))).Wait(ctx) == nil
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
	"it warns that it lags, and passes only the build": func(circuit *playedCircuit, c *cell.Cell, _ bool) bool {
		circuit.entry.sendTo(linkEnd{link: circuit.client.link}, cell.Ping)
		return c.Kind != cell.Data
	},
	"it forgets the circuit again and again": func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
		if c.Kind == cell.Joined {
			circuit.entry.sendTo(circuit.client, cell.Destroy, byte(reason.Unknown))
		}
		return c.Kind == cell.Created
	},
}

func TestEntryThatFailsOtherExitsIsLeft(t *testing.T) {
	t.Parallel()
	for name, sabotage := range sabotages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
				accomplice := n.Nodes[1].Listed.ID
				entry := n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
					return circuit.exit == accomplice || sabotage(circuit, c, forward)
				})
				s, began := n.newSource(t, n.hostInbox(new(atomic.Bool))), time.Now()
				for s.user.Warning() == nil && time.Since(began) < 3*time.Hour {
					s.send(t, time.Second)
					time.Sleep(time.Minute)
				}
				if err := s.user.Warning(); !errors.Is(err, client.ErrEntryLeft) {
					t.Fatalf("the warning is %v", err)
				}
				if !s.send(t, time.Minute) || n.Nodes[6].Stats().EntryCircuits == 0 {
					t.Error("the honest entry has not taken over")
				}
				if shown := entry.exitsShown(); shown > 9 {
					t.Errorf("the entry was shown %d exits", shown)
				}
				t.Logf("left after %v", time.Since(began).Round(time.Minute))
			})
		})
	}
}

func (e *playedEntry) exitsShown() int {
	exits := map[keys.ID]bool{}
	e.do(func() {
		for _, circuit := range e.circuits {
			exits[circuit.exit] = true
		}
	})
	return len(exits)
}

func TestShortRunsShareTheirCountOfFailures(t *testing.T) {
	t.Parallel()
	for name, sabotage := range map[string]func(*playedCircuit, *cell.Cell, bool) bool{
		"it fails every build":            sabotages["it drops all that the exit sends"],
		"it passes only builds":           sabotages["it passes the build and no data"],
		"it feigns lag":                   sabotages["it warns that it lags, and passes only the build"],
		"it passes only pings":            sabotages["it passes only short cells forward"],
		"it passes only acknowledgements": sabotages["it passes only short cells back"],
		"it feigns overload": func(circuit *playedCircuit, _ *cell.Cell, forward bool) bool {
			if !forward {
				circuit.sayLegsDown(reason.Overloaded)
			}
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
				entry := n.playEntry(n.Nodes[0], sabotage)
				s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
				for run := range 24 {
					s.send(t, time.Duration(2+run%3*5)*time.Second)
					s.stop()
					time.Sleep(15 * time.Minute)
					s.start(t)
				}
				shown, left := entry.exitsShown(), errors.Is(s.user.Warning(), client.ErrEntryLeft)
				t.Logf("%d exits shown, left %v", shown, left)
				if shown > 1 && !left || shown > 12 {
					t.Fail()
				}
			})
		})
	}
}

// Each circuit works at first, and is spoilt while it waits for the next message.
func TestEntryThatSpoilsIdleCircuitsIsLeft(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		n.playEntry(n.Nodes[0], func(circuit *playedCircuit, _ *cell.Cell, _ bool) bool {
			return time.Since(circuit.began) < 13*time.Minute
		})
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		s.send(t, time.Minute)
		time.Sleep(2 * time.Hour)
		if err := s.user.Warning(); !errors.Is(err, client.ErrEntryLeft) {
			t.Errorf("the warning is %v", err)
		}
	})
}

// It holds every cell up for as long as a slow path may.
func TestEntryThatFeignsAQueueGetsNoDrawsForIt(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		entry := n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, _ bool) bool {
			return c.Kind != cell.Data || time.Since(circuit.began)%(25*time.Second) > 20*time.Second
		})
		s, began := n.newSource(t, n.hostInbox(new(atomic.Bool))), time.Now()
		for s.user.Warning() == nil && time.Since(began) < 6*time.Hour {
			s.send(t, time.Second)
			time.Sleep(time.Minute)
		}
		terms, circuits := int(time.Since(began)/(path.TermLife*4/5))+1, 0
		entry.do(func() { circuits = len(entry.circuits) })
		t.Logf("%d circuits in at most %d terms, and the warning is %v", circuits, terms, s.user.Warning())
		if circuits > terms*5/4+9 {
			t.Fail()
		}
	})
}

func TestHungInboxCostsNobodyTheirEntry(t *testing.T) {
	t.Parallel()
	specs := withPlayedEntry()
	specs[0].Absent, specs[0].Mbit = false, 20
	Simulate(t, specs, func(t *testing.T, n *Network) {
		var hangs atomic.Bool
		s := n.newSource(t, n.hostInbox(&hangs))
		s.send(t, time.Minute)
		hangs.Store(true)
		if s.send(t, time.Hour) || s.dials.Load() < 20 {
			t.Fatalf("the inbox did not hang: %d circuits", s.dials.Load())
		}
		hangs.Store(false)
		if !s.send(t, 2*time.Minute) || s.user.Warning() != nil {
			t.Errorf("the warning is %v", s.user.Warning())
		}
	})
}

// The entry falls silent for each circuit that has another exit, and answers again soon.
func TestEntryThatFeignsDeathMovesNoMessageToAnotherExit(t *testing.T) {
	t.Parallel()
	Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
		entry := n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return true })
		s, exits := n.newSource(t, n.hostInbox(new(atomic.Bool))), map[keys.ID]bool{}
		for range 20 {
			entry.line.Set(netem.Settings{Mbit: 1000, CutIn: len(exits) > 0, CutOut: len(exits) > 0})
			if !s.send(t, 10*time.Second) {
				t.Fatal("the spare did not stand in")
			}
			exits[*s.lastExit.Load()] = true
			entry.line.Set(netem.Settings{Mbit: 1000})
			time.Sleep(15 * time.Second)
		}
		if len(exits) > 1 {
			t.Errorf("one term's messages crossed %d exits", len(exits))
		}
	})
}

var (
	steeringDays     = flag.Int("steering-days", 0, "clients for which TestAccomplicesShareOfADay plays a day")
	steeringSabotage = flag.String("steering-sabotage", "", "how its entry fails a circuit, if not by dropping all but Created")
)

// score reads what a source's file holds against its first entry.
func (s *source) score() path.Score {
	var state struct{ Entries []struct{ Score path.Score } }
	if text, err := os.ReadFile(s.file); err != nil || json.Unmarshal(text, &state) != nil || len(state.Entries) == 0 {
		return path.FirstScore
	}
	return state.Entries[0].Score
}

// The entry knows the client's score, and fails a circuit whenever it can afford to.
func TestAccomplicesShareOfADay(t *testing.T) {
	if *steeringDays == 0 {
		t.Skip("a measurement: set -steering-days")
	}
	for _, use := range []string{"a stream", "short runs"} {
		var sent, caught, left atomic.Int32
		t.Run(use, func(t *testing.T) {
			for range *steeringDays {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					Simulate(t, withPlayedEntry(), func(t *testing.T, n *Network) {
						accomplice, doomed := n.Nodes[1].Listed.ID, map[*playedCircuit]bool{}
						var victim atomic.Pointer[source]
						n.playEntry(n.Nodes[0], func(circuit *playedCircuit, c *cell.Cell, forward bool) bool {
							if _, judged := doomed[circuit]; !judged {
								doomed[circuit] = circuit.exit != accomplice && !(victim.Load().score() + 4).StandsOut()
							}
							if doomed[circuit] && *steeringSabotage != "" {
								return sabotages[*steeringSabotage](circuit, c, forward)
							}
							return !doomed[circuit] || c.Kind == cell.Created
						})
						s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
						victim.Store(s)
						for range 24 * 60 / 10 {
							began := time.Now()
							for s.send(t, time.Hour) {
								sent.Add(1)
								if *s.lastExit.Load() == accomplice {
									caught.Add(1)
								}
								if use == "short runs" || time.Since(began) >= 9*time.Minute {
									break
								}
								time.Sleep(time.Minute)
							}
							if use == "short runs" {
								s.stop()
								time.Sleep(10*time.Minute - time.Since(began))
								s.start(t)
							} else {
								time.Sleep(time.Minute)
							}
						}
						if s.user.Warning() != nil {
							left.Add(1)
						}
					})
				})
			}
		})
		gain := 20 * float64(caught.Load()) / float64(sent.Load())
		if t.Logf("%s: %.2f times its share of %d messages; %d clients left", use, gain, sent.Load(), left.Load()); gain > 1.5 {
			t.Fail()
		}
	}
}

package circuittest

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// edited returns the consensus in force, some epochs away and with its relays changed.
func (n *Network) edited(epochs int, start time.Time, edit func(*consensus.Relay)) *consensus.Document {
	old := n.Directory.Current()
	doc := &consensus.Document{
		Epoch: uint64(int(old.Epoch) + epochs), Start: start.Truncate(time.Second), Length: old.Length,
		Destinations: old.Destinations, Relays: slices.Clone(old.Relays),
	}
	for i := range doc.Relays {
		edit(&doc.Relays[i])
	}
	doc.TierShares = consensus.TierSharesOf(doc.Relays)
	return doc
}

// handTo signs doc, and puts it in force at a tracker.
func (n *Network) handTo(tracker *directory.Tracker, doc *consensus.Document) {
	if err := tracker.Offer(n.Sign(doc)); err != nil {
		n.t.Fatal(err)
	}
}

func TestMiddleThatBecomesAnEntryBuildsOverItsOldLinks(t *testing.T) {
	t.Parallel()
	specs := []Spec{{Side: consensus.Entry, Mbit: 20}, {Mbit: 20}, {Side: consensus.Exit, Mbit: 20}, {Side: consensus.Exit, Mbit: 20}, {Mbit: 20}}
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		address := n.Host(echoStream)
		build := func(entry, middle, exit int) error {
			socket, _ := n.Socket(100)
			p := path.Path{Entry: n.Nodes[entry].Listed, Exit: n.Nodes[exit].Listed, Legs: []path.Leg{{Middle: n.Nodes[middle].Listed, Share: 1000}}}
			conn := testkit.Must(testkit.Must(n.Client(socket).NewUser("")).DialPath(t.Context(), p, address))
			defer conn.Close()
			return conn.Established(t.Context())
		}
		if err := build(0, 1, 2); err != nil {
			t.Fatal(err)
		}
		n.handTo(n.Directory, n.edited(2, time.Now(), func(r *consensus.Relay) {
			if r.ID == n.Nodes[1].Listed.ID {
				r.Side, r.EndWeight = consensus.Entry, 5000
			}
		}))
		if err := build(1, 2, 3); err != nil {
			t.Errorf("the new entry cannot build: %v", err)
		}
	})
}

// ownSession returns a session whose client has its own consensus and its own clock.
func (n *Network) ownSession(t *testing.T, doc *consensus.Document, skew time.Duration) (*client.Session, *directory.Tracker) {
	return n.sessionWithClock(t, doc, func() time.Time { return time.Now().Add(skew) })
}

func (n *Network) sessionWithClock(t *testing.T, doc *consensus.Document, now func() time.Time) (*client.Session, *directory.Tracker) {
	tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{Authorities: n.Authorities, Clock: now}))
	n.handTo(tracker, doc)
	socket, _ := n.Socket(100)
	c := client.New(client.Config{Socket: socket, Directory: tracker})
	t.Cleanup(c.Close)
	return n.Session(c), tracker
}

func withoutWeight(node *Node) func(*consensus.Relay) {
	return func(r *consensus.Relay) {
		if r.ID == node.Listed.ID {
			r.EndWeight, r.MiddleWeight = 0, 0
		}
	}
}

func TestOpenCircuitGetsLegsThoughItsClientIsEpochsBehind(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.ownSession(t, n.Directory.Current(), 0)
		conn := dial(t, s, n.Host(echoStream))
		echo(t, conn, 100, nil)
		n.handTo(n.Directory, n.edited(3, time.Now(), func(*consensus.Relay) {}))
		n.Nodes[0].Restart()
		echo(t, conn, 100, nil)
	})
}

func TestEveryBuildIsDrawnFromTheConsensusInForce(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(append(Standard(20, 2), Spec{Side: consensus.Exit, Mbit: 20})), func(t *testing.T, n *Network) {
		address, demoted, other := n.Host(echoStream), n.Nodes[1], n.Nodes[10]
		s, tracker := n.ownSession(t, n.edited(-3, time.Now().Add(-72*time.Hour), withoutWeight(other)), 0)
		n.handTo(n.Directory, n.edited(2, time.Now(), withoutWeight(demoted)))

		returning := dial(t, s, address)
		time.Sleep(time.Second)
		n.handTo(tracker, n.Directory.Current())
		if err := returning.Established(t.Context()); err != nil || returning.Path().Exit.ID != other.Listed.ID {
			t.Fatalf("a returning client built through an exit without weight: %v", err)
		}

		middle := n.Node(returning.Path().Legs[2].Middle.ID)
		next := n.edited(2, time.Now(), withoutWeight(middle))
		n.handTo(n.Directory, next)
		n.handTo(tracker, next)
		n.Nodes[0].Restart() // so that the old circuit builds its legs again
		for _, conn := range []*client.Conn{returning, dial(t, s, address)} {
			echo(t, conn, 100, nil)
			time.Sleep(time.Second) // the echo needs only one leg
			if leg := conn.Legs()[2]; !leg.Up || leg.Middle == middle.Listed.ID {
				t.Errorf("a leg is down, or was built through a middle without weight: %+v", leg)
			}
		}
	})
}

func TestExitCannotTellAClientThatWasAwayOrHasAWrongClock(t *testing.T) {
	t.Parallel()
	specs := spread(Standard(20, 1))
	specs[1].Absent = true
	Simulate(t, specs, func(t *testing.T, n *Network) {
		time.Sleep(7 * time.Hour) // past the part of the epoch in which builds name either
		exit, told := n.Nodes[1], map[onion.Tag]string{}
		p := n.newPuppet(n.listen(exit.Listed.Addr), exit.identity)
		p.do(func() {
			p.onCell = func(_ *link.Link, c *cell.Cell) {
				if j, err := onion.ParseJoin(c.Body()); c.Kind == cell.Join && err == nil && !j.Test {
					r, _, _ := (&onion.Responder{ID: exit.Listed.ID, Keys: []crypt.Pair{exit.onion}}).OpenJoin(&j)
					told[j.Tag()] = fmt.Sprint(string(testkit.Must(json.Marshal(r))), j.Generation)
				}
			}
		})
		usual, _ := n.newSession()
		away, tracker := n.ownSession(t, n.edited(-3, time.Now().Add(-72*time.Hour), func(*consensus.Relay) {}), 5*time.Second)
		dial(t, usual, "localhost:7400")
		dial(t, away, "localhost:7400")
		time.Sleep(time.Second)
		n.handTo(tracker, n.Directory.Current())
		time.Sleep(2 * time.Second)
		p.do(func() {
			if builds := slices.Collect(maps.Values(told)); len(builds) != 2 || builds[0] != builds[1] {
				t.Errorf("the exit was told %v", builds)
			}
		})
	})
}

func TestEarlyDataIsDeliveredOnceWhateverTheClocks(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, 45 * time.Second, 10 * time.Minute, -45 * time.Second} {
		specs := spread(Standard(20, 1))
		specs[0].Absent = true
		Simulate(t, specs, func(t *testing.T, n *Network) {
			var requests atomic.Int32
			address := n.Host(func(c net.Conn) {
				if _, err := io.ReadFull(c, make([]byte, 3)); err == nil {
					requests.Add(1)
				}
			})
			entry := n.playEntry(n.Nodes[0], func(*playedCircuit, *cell.Cell, bool) bool { return true })
			s, _ := n.ownSession(t, n.Directory.Current(), skew)
			conn := dial(t, s, address)
			_, _ = io.WriteString(conn, "pay")
			_, _ = io.ReadAll(conn)
			_ = conn.Close()
			for id := range uint32(24) {
				time.Sleep(42 * time.Second)
				if id == 12 {
					n.Nodes[1].Restart()
				}
				entry.do(func() {
					var replayed *playedCircuit
					for _, extend := range entry.circuits[0].extends {
						replayed = entry.extend(linkEnd{id: id}, extend)
					}
					replayed.forward(entry.circuits[0].firstData)
				})
				time.Sleep(time.Second)
				entry.do(entry.circuits[len(entry.circuits)-1].dropLegs)
			}
			if requests.Load() != 1 {
				t.Errorf("with a clock %v ahead, the destination got the request %d times", skew, requests.Load())
			}
		})
	}
}

package circuittest

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

// The entry still reaches each of those middles.
func TestAConnectionOutlivesMiddlesThatLoseTheirRouteToTheExit(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 4)), func(t *testing.T, n *Network) {
		conn, exit := n.dialHosted(t), n.Nodes[1].Listed.Addr
		_ = conn.SetDeadline(time.Time{})
		var severed []netip.AddrPort
		n.Wire.Filter(func(p memnet.Packet) bool {
			return (p.From != exit || !slices.Contains(severed, p.To)) && (p.To != exit || !slices.Contains(severed, p.From))
		})
		for round := range 4 {
			chatTrips(t, conn, 3)
			for _, leg := range conn.Path().Legs {
				severed = append(severed, leg.Middle.Addr)
			}
			if took := chatTrips(t, conn, 1)[0]; took > 20*time.Second {
				t.Errorf("cut %d cost %v", round, took)
			}
		}
	})
}

func TestADeadExitCostsLittleAfterEveryMiddleHasBeenRestarted(t *testing.T) {
	t.Parallel()
	specs := append(Standard(20, 3), Spec{Side: consensus.Entry, Mbit: 20}, Spec{Side: consensus.Exit, Mbit: 20})
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
		for _, node := range n.Nodes {
			if s.send(t, time.Minute); node.Side == consensus.MiddleOnly {
				node.Drain(t.Context())
				time.Sleep(time.Second)
				node.Restart()
				time.Sleep(time.Second)
			}
		}
		s.chat(t, 15*time.Second, 200*time.Millisecond, time.Minute, func() {})
		n.Node(s.circuits()[0].Path().Exit.ID).Cut()
		began := time.Now()
		if s.send(t, 2*time.Minute); time.Since(began) > 2500*time.Millisecond {
			t.Errorf("the message took %v", time.Since(began))
		}
	})
}

// The client's tracker runs only for its errands, as a sleeping phone's does, so its consensus runs out.
func TestASleepingClientReplacesItsMiddles(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 3)), func(t *testing.T, n *Network) {
		var user *client.User
		tracker := testkit.Must(directory.NewTracker(directory.TrackerConfig{
			Authorities: n.Authorities, Entries: []consensus.Relay{n.Nodes[0].Listed},
			Mirror: func(_ context.Context, entry *consensus.Relay) (net.Conn, error) {
				return user.DialMirrorAt(*cmp.Or(entry, &n.Nodes[0].Listed))
			},
		}))
		brief := n.edited(2, time.Now(), func(*consensus.Relay) {})
		next := n.edited(4, time.Now().Add(time.Minute), func(*consensus.Relay) {})
		brief.Length = time.Minute
		n.handTo(n.Directory, brief)
		n.handTo(tracker, brief)
		socket, _ := n.Socket(100)
		c := client.New(client.Config{Socket: socket, Directory: tracker, Errand: func() func() {
			ctx, done := context.WithCancel(t.Context())
			go func() { _ = tracker.Run(ctx) }()
			return done
		}})
		defer c.Close()
		user = testkit.Must(c.NewUser(""))
		conn := dial(t, user.NewSession(), n.Host(echoStream))
		chatTrips(t, conn, 12)
		n.handTo(n.Directory, next)
		if chatTrips(t, conn, 12); !tracker.Overdue() {
			t.Fatal("the consensus has not run out")
		}
		for _, leg := range conn.Path().Legs {
			n.Node(leg.Middle.ID).Cut()
		}
		if took := chatTrips(t, conn, 1)[0]; took > 20*time.Second {
			t.Errorf("the echo took %v", took)
		}
	})
}

// The budget of draws is spent after two rounds. In the small network the middles that crashed come back, and no others are left.
func TestASenderOutlivesAnyNumberOfItsMiddles(t *testing.T) {
	t.Parallel()
	for perTier, comeBack := range map[int]bool{8: false, 2: true} {
		Simulate(t, spread(append(Standard(20, perTier), Spec{Side: consensus.Entry, Mbit: 20})), func(t *testing.T, n *Network) {
			s := n.newSource(t, n.hostInbox(new(atomic.Bool)))
			s.send(t, time.Minute)
			for round := range 6 {
				legs := s.lastCircuit.Load().Path().Legs
				for _, leg := range legs {
					n.Node(leg.Middle.ID).Cut()
				}
				if !s.send(t, 20*time.Second) {
					t.Fatalf("with %d middles in a tier, a message has waited 20 s in round %d", perTier, round)
				}
				for _, leg := range legs {
					if comeBack {
						n.Node(leg.Middle.ID).Restart()
					}
				}
				time.Sleep(10 * time.Second)
			}
		})
	}
}

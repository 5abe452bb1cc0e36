package circuittest

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

// A stand-in carries the circuit, and the device then moves to a network that reaches the first entry. By
// then the consensus offers the stand-in as by far the heaviest middle, for a replacement and for the term's next circuit.
func TestAFormerEntryIsNeverAMiddle(t *testing.T) {
	t.Parallel()
	specs := append(withEntries(40), middles(8, 100)...)
	for range 4 {
		Simulate(t, specs, func(t *testing.T, n *Network) {
			v := n.newTraveller(t, n.Nodes[0], n.Nodes[6])
			socket, _ := n.Socket(100)
			v.watcher, v.client = n.watch(socket.LocalAddr()), n.Client(socket)
			v.meddle(func(relay netip.AddrPort, _ bool, _ int) bool { return relay != v.first })
			session := testkit.Must(v.client.NewUser(v.file)).NewSession()
			conn := dial(t, session, v.address)
			_ = conn.SetDeadline(time.Time{})
			echo(t, conn, 100, nil)
			former, dead := conn.Path().Entry.ID, conn.Path().Legs[3].Middle
			v.meddle(nil)
			v.client.NetworkChanged()
			n.handTo(n.Directory, n.edited(2, time.Now(), func(r *consensus.Relay) {
				if r.ID == former {
					r.Tier, r.MiddleWeight = dead.Tier, 1<<30
				} else if r.Side == consensus.Entry {
					r.MiddleWeight = 0
				}
			}))
			n.Node(dead.ID).Cut()
			chatTrips(t, conn, 8)
			if conn.Path().Entry.Addr != v.first || conn.Legs()[3].Middle == dead.ID {
				t.Fatalf("the circuit has moved back: %v; its legs are %+v", conn.Path().Entry.Addr == v.first, conn.Legs())
			}
			for _, c := range []*client.Conn{conn, dial(t, session, v.address)} {
				if slices.ContainsFunc(c.Legs(), func(l client.LegStats) bool { return l.Middle == former }) {
					t.Error("the former entry is a middle")
				}
			}
		})
	}
}

// The network delays two heartbeats, so that the link expects uneven answers. It then holds a request for just over the
// wait for doubt, and lets it go together with whatever has followed. It drops and reorders nothing.
func TestAnUnevenLineIsNotShownTheSecondEntry(t *testing.T) {
	t.Parallel()
	specs := withEntries(60)
	specs[1].Delay = 100 * time.Millisecond
	specs[6].Weightless = true // so it is no stand-in or beacon by chance
	Simulate(t, specs, func(t *testing.T, n *Network) {
		for hold := 1200 * time.Millisecond; hold < 2*time.Second; hold += 50 * time.Millisecond {
			v := n.newTraveller(t, n.Nodes[0], n.Nodes[6])
			socket, _ := n.Socket(100)
			var releaseAt time.Time
			lag, shown := 240*time.Millisecond, false
			n.Wire.Filter(func(p memnet.Packet) bool {
				if p.From != socket.LocalAddr() {
					return true
				}
				shown = shown || p.To == n.Nodes[6].Listed.Addr
				if releaseAt = releaseAt.Add(time.Microsecond); releaseAt.Before(time.Now().Add(lag)) {
					releaseAt = time.Now().Add(lag)
				}
				p.Data = slices.Clone(p.Data)
				time.AfterFunc(time.Until(releaseAt), func() { n.Wire.Inject(p) })
				return false
			})
			c := n.Client(socket)
			conn := dial(t, testkit.Must(c.NewUser(v.file)).NewSession(), v.address)
			_ = conn.SetDeadline(time.Time{})
			for _, next := range []time.Duration{550 * time.Millisecond, 0, 0, 0} {
				echo(t, conn, 100, nil)
				time.Sleep(24 * time.Second)
				lag = next
			}
			releaseAt = time.Now().Add(hold)
			echo(t, conn, 100, nil)
			time.Sleep(5 * time.Second)
			if c.Close(); shown {
				t.Errorf("a hold of %v brought out the second entry", hold)
			}
		}
	})
}

// A network that passes nothing sees for how long each entry is called.
func TestTheSecondEntryIsAskedForAConsensusLikeAnyOther(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(8), func(t *testing.T, n *Network) {
		v := n.newTraveller(t, n.Nodes[0], n.Nodes[6])
		socket, _ := n.Socket(100)
		w, user := n.watch(socket.LocalAddr()), testkit.Must(n.Client(socket).NewUser(v.file))
		w.meddle(func(netip.AddrPort, bool, int) bool { return false })
		for _, entry := range n.Nodes[6:8] {
			conn := testkit.Must(user.DialMirrorAt(entry.Listed))
			_, _ = conn.Write([]byte{0})
			time.Sleep(5 * time.Second)
			_ = conn.Close()
			time.Sleep(3 * time.Second)
			w.forget()
			if time.Sleep(20 * time.Second); len(w.forget()) > 0 {
				t.Error("an entry is still called after its stream has closed")
			}
		}
	})
}

// The consensus that the client holds has an old address for every entry, and its network file has the new ones.
func TestAnEntryIsAskedForAConsensusAtTheAddressThatIsGiven(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(4), func(t *testing.T, n *Network) {
		current := n.edited(4, time.Now(), func(*consensus.Relay) {})
		_, tracker := n.ownSession(t, n.edited(2, time.Now(), func(r *consensus.Relay) {
			if r.Side == consensus.Entry {
				r.Addr = n.Wire.NewAddr()
			}
		}), 0)
		socket, _ := n.Socket(100)
		c := client.New(client.Config{Socket: socket, Directory: tracker})
		defer c.Close()
		v, w := n.newTraveller(t, n.Nodes[0], n.Nodes[6]), n.watch(socket.LocalAddr())
		user := testkit.Must(c.NewUser(v.file))
		for _, entry := range []*Node{n.Nodes[0], n.Nodes[6], n.Nodes[7]} {
			conn := testkit.Must(user.DialMirrorAt(entry.Listed))
			_, _ = conn.Write([]byte{0})
			if time.Sleep(time.Second); !slices.Contains(w.forget(), entry.Listed.Addr) {
				t.Error("an entry was not called at its new address")
			}
			_ = conn.Close()
		}
		_ = testkit.Must(user.DialMirrorAt(*tracker.Lookup(n.Nodes[0].Listed.ID))).Close()
		n.handTo(tracker, current)
		conn := dial(t, user.NewSession(), v.address)
		if echo(t, conn, 100, nil); conn.Path().Entry.Addr != v.first {
			t.Error("the first entry is still called at its old address")
		}
	})
}

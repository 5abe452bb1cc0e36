package circuittest

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
)

// traveller is a user whose networks all block its first entry, so that its circuit is always on some other.
type traveller struct {
	*watcher
	n             *Network
	file, address string
	first         netip.AddrPort
	client        *client.Client
	conn          *client.Conn
}

func (n *Network) newTraveller(t *testing.T, first, second *Node) *traveller {
	v := &traveller{n: n, file: filepath.Join(t.TempDir(), "entry"), address: n.Host(echoStream), first: first.Listed.Addr}
	state := fmt.Sprintf(`{"version":3,"entries":[{"id":"%s","until":%[3]q},{"id":"%[2]s","until":%[3]q}]}`,
		first.Listed.ID, second.Listed.ID, time.Now().AddDate(0, 1, 0).Format(time.RFC3339))
	testkit.Must(0, os.WriteFile(v.file, []byte(state), 0o600))
	return v
}

// start runs the user's program afresh.
func (v *traveller) start(t *testing.T) {
	socket, _ := v.n.Socket(100)
	v.watcher, v.client = v.n.watch(socket.LocalAddr()), v.n.Client(socket)
	v.meddle(func(relay netip.AddrPort, _ bool, _ int) bool { return relay != v.first })
	v.conn = dial(t, testkit.Must(v.client.NewUser(v.file)).NewSession(), v.address)
	_ = v.conn.SetDeadline(time.Time{})
	echo(t, v.conn, 100, nil)
}

// move returns the entry that carries the user's open circuit after a move, which its network may have feigned.
func (v *traveller) move(t *testing.T) netip.AddrPort {
	v.client.NetworkChanged()
	echo(t, v.conn, 100, nil)
	time.Sleep(time.Second)
	return v.conn.Path().Entry.Addr
}

// One network feigns moves until it has seen all that a user will show. A second network does the same, and
// guesses which of the first one's users it has. They all have one first entry, so it should do no better than chance.
func TestANetworkThatFeignsMovesCannotRecogniseUsersOnAnother(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(120), func(t *testing.T, n *Network) {
		const users, moves = 16, 12
		var travellers []*traveller
		for user := range users {
			travellers = append(travellers, n.newTraveller(t, n.Nodes[0], n.Nodes[10+user]))
		}
		var seen [2][users][]netip.AddrPort
		for network := range seen {
			for user, v := range travellers {
				v.start(t)
				for range moves {
					v.move(t)
				}
				for range moves { // by now any budget is spent
					seen[network][user] = append(seen[network][user], v.move(t))
				}
				v.client.Close()
			}
		}
		recognised := 0
		for user, shown := range seen[1] {
			guess, most := -1, 0
			for candidate, before := range seen[0] {
				if same := len(slices.DeleteFunc(slices.Clone(shown), func(a netip.AddrPort) bool { return !slices.Contains(before, a) })); same > most {
					guess, most = candidate, same
				}
			}
			if guess == user {
				recognised++
			}
		}
		t.Logf("%d of %d users were recognised", recognised, users)
		if recognised > users/4 {
			t.Error("that is more than chance explains")
		}
	})
}

// Each entry but the user's own two is of one family with one of the two exits. So a circuit
// that is open as the device moves often suits neither of the new visit's stand-ins.
func TestACircuitThatIsOpenAsTheDeviceMovesShowsNoSecondEntry(t *testing.T) {
	t.Parallel()
	specs := append(withEntries(60), Spec{Side: consensus.Exit, Mbit: 100, Family: 2})
	specs[1].Family = 1
	for i := 7; i < len(specs)-1; i++ {
		specs[i].Family = uint32(1 + i%2)
	}
	specs[6].Weightless = true // so it is no stand-in or beacon by chance
	Simulate(t, specs, func(t *testing.T, n *Network) {
		for range 4 {
			v := n.newTraveller(t, n.Nodes[0], n.Nodes[6])
			v.start(t)
			for range 16 {
				v.move(t)
			}
			if v.client.Close(); slices.Contains(v.forget(), n.Nodes[6].Listed.Addr) {
				t.Fatal("the second entry was shown")
			}
		}
	})
}

// Neither whom the user tries nor whom it leaves out may depend on its second entry.
func TestANetworkThatFeignsMovesIsShownTheSameWhateverTheSecondEntry(t *testing.T) {
	t.Parallel()
	const entries = 24
	Simulate(t, withEntries(entries), func(t *testing.T, n *Network) {
		var earlier []netip.AddrPort
		for _, second := range n.Nodes[6:10] {
			v := n.newTraveller(t, n.Nodes[0], second)
			v.start(t)
			for range 15 * entries {
				v.move(t)
			}
			v.client.Close()
			tried := v.forget()
			slices.SortFunc(tried, netip.AddrPort.Compare)
			if n.checkShared(t, n.Nodes[0].Listed.ID, tried); earlier != nil && !slices.Equal(tried, earlier) {
				t.Fatalf("one user tried %v, and another %v", earlier, tried)
			}
			earlier = tried
		}
	})
}

// To the client this is the history of TestKnownBugEntriesRunOut, but here its network picks which entries pass.
func TestANetworkThatBlocksEveryStandInGetsNoFurtherEntry(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(40), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
		echo(t, conn, 100, nil)
		first := conn.Path().Entry
		blocked := append(n.standInsOf(first.ID), first.Addr)
		n.watch(socket.LocalAddr()).meddle(func(relay netip.AddrPort, _ bool, _ int) bool { return !slices.Contains(blocked, relay) })
		_, _ = conn.Write([]byte("hello"))
		if time.Sleep(4 * time.Minute); !slices.Contains(blocked, conn.Path().Entry.Addr) {
			t.Error("the circuit has moved to an entry of the network's choice")
		}
	})
}

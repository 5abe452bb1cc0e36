package circuittest

import (
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

// visitor is a user that starts afresh from its file on one network after another.
type visitor struct {
	n    *Network
	file string

	mu        sync.Mutex
	contacted map[netip.AddrPort]bool
}

// visit returns the entry that carried an echo, if any, and how long that took.
func (v *visitor) visit(t *testing.T, reaches func(*consensus.Relay) bool) (entry keys.ID, took time.Duration) {
	socket, _ := v.n.Socket(100)
	v.n.Wire.Filter(func(p memnet.Packet) bool {
		if p.From != socket.LocalAddr() {
			return true
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		v.contacted[p.To] = true
		relays := v.n.Directory.Current().Relays
		return reaches(&relays[slices.IndexFunc(relays, func(r consensus.Relay) bool { return r.Addr == p.To })])
	})
	c, began := v.n.Client(socket), time.Now()
	defer c.Close()
	user := testkit.Must(c.NewUser(v.file))
	defer user.Close()
	for session := user.NewSession(); time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		conn := testkit.Must(session.Dial(t.Context(), v.n.Host(echoStream)))
		if conn.Established(t.Context()) == nil {
			echo(t, conn, 100, nil)
			return conn.Path().Entry.ID, time.Since(began)
		}
	}
	return keys.ID{}, time.Since(began)
}

func TestRestrictedNetworksAreGotThroughAndCannotSteer(t *testing.T) {
	t.Parallel()
	specs := append(Standard(100, 1), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 100}}, 29)...)
	Simulate(t, specs, func(t *testing.T, n *Network) {
		// Only the listing matters here: the filter stands for the route.
		list := func(node int, addr6 string) *consensus.Relay {
			listed := n.Directory.Lookup(n.Nodes[node].Listed.ID)
			listed.Addr6 = netip.MustParseAddrPort(addr6)
			return listed
		}
		list(10, "[2001:db8::1]:8443")
		list(11, "[2001:db8::2]:8443")
		https := list(12, "[2001:db8::3]:443")
		anywhere := func(*consensus.Relay) bool { return true }
		for range 4 {
			v := &visitor{n: n, file: filepath.Join(t.TempDir(), "entry"), contacted: map[netip.AddrPort]bool{}}
			usual, _ := v.visit(t, anywhere)
			for name, reaches := range map[string]func(*consensus.Relay) bool{
				"IPv6":     func(r *consensus.Relay) bool { return r.Addr6.IsValid() },
				"port 443": func(r *consensus.Relay) bool { return r.ID == https.ID },
			} {
				_, first := v.visit(t, reaches)
				_, again := v.visit(t, reaches)
				if first > 13*time.Second || again > 5*time.Second {
					t.Errorf("with only %s, the first circuit took %v, and after a restart %v", name, first, again)
				}
			}
			for range 3 {
				v.visit(t, func(*consensus.Relay) bool { return false })
			}
			if kept := entriesIn(v.file); len(kept) > 3+2 {
				t.Errorf("blocking made the user draw %d entries", len(kept))
			}
			if entry, _ := v.visit(t, anywhere); entry != usual {
				t.Error("restricted networks changed the user's entry")
			}
			clear(v.contacted)
			v.visit(t, anywhere)
			if len(v.contacted) != 1 {
				t.Errorf("back at home, the user still contacts %d entries", len(v.contacted))
			}
		}
	})
}

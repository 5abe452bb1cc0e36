package circuittest

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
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

// One identity gives up before the exit's answer is back, though its bytes have arrived.
func TestTwoIdentitiesNeverShareADraw(t *testing.T) {
	t.Parallel()
	specs := append(Standard(20, 8), slices.Repeat([]Spec{{Side: consensus.Exit, Mbit: 20}}, 19)...)
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		arrived := make(chan struct{})
		sink, echoes := n.Host(func(conn net.Conn) {
			if _, err := io.ReadFull(conn, make([]byte, 5)); err == nil {
				arrived <- struct{}{}
			}
		}), n.Host(echoStream)
		socket, _ := n.Socket(100)
		user, shared := testkit.Must(n.Client(socket).NewUser("")), 0
		for range 10 {
			first := dial(t, user.NewSession(), sink)
			_, _ = first.Write([]byte("first"))
			<-arrived
			first.Abort()
			time.Sleep(time.Minute)
			second := dial(t, user.NewSession(), echoes)
			echo(t, second, 100, nil)
			if a, b := first.Path(), second.Path(); a.Exit.ID == b.Exit.ID && slices.Equal(a.Legs, b.Legs) {
				shared++
			}
		}
		if shared > 1 {
			t.Errorf("in %d of 10 pairs, both identities reached one exit by the same four middles", shared)
		}
	})
}

// portal runs the user of a state file on a network that drops everything for 20 s, and returns whom it tried.
func (n *Network) portal(t *testing.T, address, file string, worksFirst bool) []netip.AddrPort {
	socket, _ := n.Socket(100)
	var mu sync.Mutex
	seen, blocked := map[netip.AddrPort]bool{}, !worksFirst
	n.Wire.Filter(func(p memnet.Packet) bool {
		mu.Lock()
		defer mu.Unlock()
		seen[p.To] = seen[p.To] || p.From == socket.LocalAddr()
		return !blocked || p.From != socket.LocalAddr()
	})
	block := func(on bool) {
		mu.Lock()
		defer mu.Unlock()
		blocked = on
	}
	c := n.Client(socket)
	conn := connect(t, testkit.Must(c.NewUser(file)).NewSession(), address)
	time.Sleep(time.Second)
	block(true)
	_, _ = conn.Write([]byte("hello"))
	time.Sleep(20 * time.Second)
	block(false)
	testkit.Must(io.ReadFull(conn, make([]byte, 5)))
	c.Close()
	n.Wire.Filter(nil)
	mu.Lock()
	defer mu.Unlock()
	maps.DeleteFunc(seen, func(_ netip.AddrPort, fromUser bool) bool { return !fromUser })
	return slices.Collect(maps.Keys(seen))
}

// A captive portal, or any network that drops everything for a while, sees whom the client tries.
// What two such networks both see is the one entry that any working network sees too.
func TestAnOutageShowsOnlyOneOfAUsersEntries(t *testing.T) {
	t.Parallel()
	// Stand-ins are drawn by weight from all entries. The users' second is so light that chance never picks it.
	specs := append(Standard(100, 1), slices.Repeat([]Spec{{Side: consensus.Entry, Mbit: 100_000}}, 58)...)
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		address, second := n.Host(echoStream), n.Nodes[0].Listed.ID
		for user := range 12 {
			file, entries := filepath.Join(t.TempDir(), "entry"), []keys.ID{n.Nodes[len(n.Nodes)-1-user].Listed.ID, second}
			until := time.Now().Add(24 * time.Hour).Format(time.RFC3339)
			state := fmt.Appendf(nil, `{"version":3,"entries":[{"id":"%s","until":%q},{"id":"%s","until":%[2]q}]}`, entries[0], until, entries[1])
			testkit.Must(0, os.WriteFile(file, state, 0o600))
			seen := slices.Concat(n.portal(t, address, file, user%2 == 0), n.portal(t, address, file, user%3 == 0))
			if !slices.Equal(entriesIn(file), entries) {
				t.Fatalf("user %d has left its entries", user)
			}
			for place, id := range entries {
				if shown := slices.Contains(seen, n.Node(id).Listed.Addr); shown != (place == 0) {
					t.Fatalf("entry %d of user %d: shown is %v", place+1, user, shown)
				}
			}
		}
	})
}

// These users draw their entries during the outage, or just before it. The second may be on the first one's list by chance.
func TestAnOutageInAUsersFirstRunShowsOnlyOneOfItsEntries(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(120), func(t *testing.T, n *Network) {
		const users = 48
		address, seconds := n.Host(echoStream), 0
		for user := range users {
			file := filepath.Join(t.TempDir(), "entry")
			seen := n.portal(t, address, file, user%2 == 0)
			entries := entriesIn(file)
			if n.checkShared(t, entries[0], seen); len(entries) > 1 && slices.Contains(seen, n.Node(entries[1]).Listed.Addr) {
				seconds++
			}
		}
		if t.Logf("%d of %d users showed their second entry", seconds, users); seconds > users/3 { // about one in twelve does
			t.Fail()
		}
	})
}

package circuittest

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

// Every client of such entries finds its own silent, and each beacon that it asks adds to their backlog.
// The first delay looks just like the death of all that are asked.
func TestEntriesThatAreSecondsBehindAreAskedForFewBeaconsAndThenForNone(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(20), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
		_ = conn.SetDeadline(time.Time{})
		echo(t, conn, 300, nil)
		for _, most := range []int{5, 0} {
			time.Sleep(5 * time.Second)
			if beacons := n.beaconsInADelay(t, socket, conn); beacons > most {
				t.Errorf("the user asked %d beacons, and should have at most %d", beacons, most)
			}
		}
	})
}

func TestAnEntryThatIsShortOfCPUAndSecondsBehindCostsOneBeacon(t *testing.T) {
	t.Parallel()
	specs := withEntries(20)
	for i := range specs {
		specs[i].Wrap = func(s udp.Socket) udp.Socket { return lateSeeming{s} }
	}
	Simulate(t, specs, func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
		_ = conn.SetDeadline(time.Time{})
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			echo(t, conn, 300, nil)
		}
		if beacons := n.beaconsInADelay(t, socket, conn); beacons != 1 {
			t.Errorf("the user asked %d beacons", beacons)
		}
	})
}

// beaconsInADelay has one echo, whose packets all reach the entries 7 s late.
func (n *Network) beaconsInADelay(t *testing.T, socket udp.Socket, conn *client.Conn) int {
	var tried sync.Map
	n.Wire.Filter(func(p memnet.Packet) bool {
		if p.From == socket.LocalAddr() {
			tried.Store(p.To, true)
			time.AfterFunc(7*time.Second, func() { n.Wire.Inject(p) })
		}
		return p.From != socket.LocalAddr()
	})
	echo(t, conn, 300, nil)
	n.Wire.Filter(nil)
	return len(maps.Collect(tried.Range)) - 1
}

func TestDeadBeaconsDelayAMoveLittle(t *testing.T) {
	t.Parallel()
	for beacons, limit := range map[int]time.Duration{1: 2500 * time.Millisecond, 2: 4 * time.Second, 3: 6 * time.Second, 7: 20 * time.Second} {
		Simulate(t, withEntries(20), func(t *testing.T, n *Network) {
			socket, _ := n.Socket(100)
			conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
			echo(t, conn, 300, nil)
			dead := []netip.AddrPort{conn.Path().Entry.Addr}
			n.watch(socket.LocalAddr()).meddle(func(relay netip.AddrPort, _ bool, _ int) bool {
				if len(dead) <= beacons && !slices.Contains(dead, relay) {
					dead = append(dead, relay)
				}
				return !slices.Contains(dead, relay)
			})
			if took := chatTrips(t, conn, 1)[0]; took > limit {
				t.Errorf("past %d dead beacons, the move took %v", beacons, took)
			}
		})
	}
}

func TestALongOutageShowsOnlyTheFirstEntryAndItsList(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(40), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
		echo(t, conn, 300, nil)
		w := n.watch(socket.LocalAddr())
		w.meddle(func(netip.AddrPort, bool, int) bool { return false })
		_, _ = conn.Write([]byte{1})
		time.Sleep(3 * time.Minute)
		n.checkShared(t, conn.Path().Entry.ID, w.forget())
	})
}

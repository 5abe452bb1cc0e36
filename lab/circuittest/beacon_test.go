package circuittest

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/transport/tunnel"
	"lanternpost/internal/transport/udp"
	"lanternpost/lab/memnet"
)

// Every client of such entries finds its own silent, and each beacon that it asks adds to their backlog.
func TestEntriesThatAreSecondsBehindAreAskedForOneBeacon(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(20), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
		echo(t, conn, 300, nil)
		time.Sleep(5 * time.Second)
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
		if count := len(maps.Collect(tried.Range)); count != 2 {
			t.Errorf("the user sent to %d entries, and should have to its own and one beacon", count)
		}
	})
}

func TestADeadBeaconDelaysAMoveByTenSeconds(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(20), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
		echo(t, conn, 300, nil)
		entry, w, began := n.Node(conn.Path().Entry.ID), n.watch(socket.LocalAddr()), time.Now()
		entry.Cut()
		var beacon netip.AddrPort
		w.meddle(func(relay netip.AddrPort, _ bool, _ int) bool {
			if !beacon.IsValid() && relay != entry.Listed.Addr {
				beacon = relay
			}
			return relay != beacon || len(w.tried) > 2 // by chance it may be the stand-in too
		})
		if echo(t, conn, 300, nil); time.Since(began) > 12*time.Second {
			t.Errorf("the move took %v", time.Since(began))
		}
	})
}

func TestTwoSilentBeaconsDelayAMoveByUnderTwentySeconds(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(20), func(t *testing.T, n *Network) {
		socket, _ := n.Socket(100)
		conn := dial(t, n.Session(n.Client(socket)), n.Host(echoStream))
		echo(t, conn, 300, nil)
		dead := []netip.AddrPort{conn.Path().Entry.Addr}
		n.watch(socket.LocalAddr()).meddle(func(relay netip.AddrPort, _ bool, _ int) bool {
			if len(dead) < 3 && !slices.Contains(dead, relay) {
				dead = append(dead, relay)
			}
			return !slices.Contains(dead, relay)
		})
		if took := chatTrips(t, conn, 1)[0]; took > 20*time.Second {
			t.Errorf("the move took %v", took)
		}
	})
}

// refusedClient returns a client whose every tunnel meets a closed port. It dials only a relay that is silent.
func (n *Network) refusedClient() (udp.Socket, *client.Client) {
	socket, _ := n.Socket(100)
	routes := tunnel.Wrap(socket, tunnel.Config{Changed: func() {}, Dial: func(context.Context, string, string) (net.Conn, error) {
		return nil, syscall.ECONNREFUSED
	}})
	c := client.New(client.Config{Socket: routes, Routes: routes, Directory: n.Directory})
	n.t.Cleanup(c.Close)
	return socket, c
}

// The entry's process and the first beacon's have ended, and their hosts say so.
func TestABeaconWhoseHostRefusesIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(20), func(t *testing.T, n *Network) {
		socket, c := n.refusedClient()
		conn := dial(t, n.Session(c), n.Host(echoStream))
		echo(t, conn, 300, nil)
		entry, w := conn.Path().Entry.Addr, n.watch(socket.LocalAddr())
		var beacon netip.AddrPort
		w.meddle(func(relay netip.AddrPort, _ bool, _ int) bool {
			if !beacon.IsValid() && relay != entry {
				beacon = relay
			}
			return relay != entry && (relay != beacon || len(w.tried) > 2) // by chance it may be the stand-in too
		})
		if took := chatTrips(t, conn, 1)[0]; took > 4*time.Second {
			t.Errorf("the move took %v", took)
		}
	})
}

// Of five entries, the user's own and the first two beacons have crashed. A blind draw repeats one of those five times in six.
func TestBeaconsThatHaveRefusedAreNotDrawnAgain(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(5), func(t *testing.T, n *Network) {
		address := n.Host(echoStream)
		for range 6 {
			socket, c := n.refusedClient()
			conn := dial(t, n.Session(c), address)
			echo(t, conn, 300, nil)
			w := n.watch(socket.LocalAddr())
			w.meddle(func(netip.AddrPort, bool, int) bool { return false })
			_, _ = conn.Write([]byte{1})
			time.Sleep(40 * time.Second)
			if tried := w.forget(); len(tried) != 5 {
				t.Errorf("two draws of beacons reached %d other entries of 4", len(tried)-1)
			}
			n.Wire.Filter(nil)
			c.Close()
		}
	})
}

// The entry and both beacons have crashed, and their hosts say so.
func TestTwoRefusedBeaconsAreReplacedAtOnce(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(20), func(t *testing.T, n *Network) {
		socket, c := n.refusedClient()
		conn := dial(t, n.Session(c), n.Host(echoStream))
		echo(t, conn, 300, nil)
		dead := []netip.AddrPort{conn.Path().Entry.Addr}
		n.watch(socket.LocalAddr()).meddle(func(relay netip.AddrPort, _ bool, _ int) bool {
			if len(dead) < 3 && !slices.Contains(dead, relay) {
				dead = append(dead, relay)
			}
			return !slices.Contains(dead, relay)
		})
		if took := chatTrips(t, conn, 1)[0]; took > 6*time.Second {
			t.Errorf("the move took %v", took)
		}
	})
}

func TestANetworkThatFeignsRefusalsGetsFewQuickDraws(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(40), func(t *testing.T, n *Network) {
		socket, c := n.refusedClient()
		conn := dial(t, n.Session(c), n.Host(echoStream))
		echo(t, conn, 300, nil)
		w := n.watch(socket.LocalAddr())
		w.meddle(func(netip.AddrPort, bool, int) bool { return false })
		_, _ = conn.Write([]byte{1})
		time.Sleep(35 * time.Second)
		if beacons := len(w.forget()) - 1; beacons != 10 {
			t.Errorf("the user asked %d beacons, and should have the two of five draws", beacons)
		}
	})
}

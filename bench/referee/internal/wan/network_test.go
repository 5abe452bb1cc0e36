package wan

import (
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"lanternpost/lab/scenario"
)

const near, far = 0, 1

var farService = netip.AddrPortFrom(Address(far), 7000).String()

// startPair starts two hosts 20 ms apart.
func startPair(t *testing.T, nearMbit, farMbit float64, trunks ...scenario.Trunk) *Network {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	n, err := Start(&scenario.Scenario{
		Hosts:  []scenario.Host{{Mbit: nearMbit, Region: "near"}, {Mbit: farMbit, Region: "far"}},
		Trunks: trunks,
		Delays: []scenario.Delay{{From: "near", To: "far", OneWay: 20 * time.Millisecond}},
	}, "cubic")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

func open[T io.Closer](t *testing.T, n *Network, host int, create func() (T, error)) (socket T) {
	if err := n.On(host, func() (err error) { socket, err = create(); return err }); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

// pinger returns a function that times one UDP round trip between the pair.
func pinger(t *testing.T, n *Network) func(patience time.Duration) (time.Duration, error) {
	echo := open(t, n, far, func() (net.PacketConn, error) { return net.ListenPacket("udp4", farService) })
	go func() {
		for b := make([]byte, 1); ; {
			_, from, err := echo.ReadFrom(b)
			if err != nil {
				return
			}
			_, _ = echo.WriteTo(b, from)
		}
	}()
	conn := open(t, n, near, func() (net.Conn, error) { return net.Dial("udp4", farService) })
	return func(patience time.Duration) (time.Duration, error) {
		began := time.Now()
		_ = conn.SetDeadline(began.Add(patience))
		_, _ = conn.Write([]byte{1})
		_, err := conn.Read(make([]byte, 1))
		return time.Since(began), err
	}
}

// roundTrips returns 21 of them, shortest first.
func roundTrips(t *testing.T, ping func(time.Duration) (time.Duration, error)) (trips []time.Duration) {
	for range 21 {
		trip, err := ping(time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		trips = append(trips, trip)
	}
	slices.Sort(trips)
	t.Logf("round trip: min %v, median %v, max %v", trips[0], trips[10], trips[20])
	return trips
}

// caps are the rates of the near link, the far link, the near trunk and the far trunk.
type caps [4]float64

// flood sends over TCP from near to far for ever. It returns the far end, and the
// most Mbit/s of payload that the caps allow.
func flood(t *testing.T, caps caps) (receiver net.Conn, mbit float64) {
	const buffer = 100 * time.Millisecond
	n := startPair(t, caps[0], caps[1], scenario.Trunk{Name: "a", Host: near, Buffer: buffer}, scenario.Trunk{Name: "b", Host: far, Buffer: buffer})
	n.Apply(scenario.Fault{Action: scenario.Narrow, Host: near, Value: caps[2]})
	n.Apply(scenario.Fault{Action: scenario.Narrow, Host: far, Value: caps[3]})
	l := open(t, n, far, func() (net.Listener, error) { return net.Listen("tcp4", farService) })
	sender := open(t, n, near, func() (net.Conn, error) { return net.Dial("tcp4", farService) })
	go func() {
		for b, err := make([]byte, 1<<16), error(nil); err == nil; {
			_, err = sender.Write(b)
		}
	}()
	return open(t, n, far, l.Accept), slices.Min(caps[:]) * 1448 / mtu // less the IP and TCP headers
}

func TestUDPIsDelayedUntilCut(t *testing.T) {
	n := startPair(t, 1000, 1000)
	ping := pinger(t, n)
	if roundTrips(t, ping)[0] < 40*time.Millisecond {
		t.Error("want 40 ms at least")
	}
	n.Apply(scenario.Fault{Action: scenario.Cut, Host: far})
	if _, err := ping(300 * time.Millisecond); err == nil {
		t.Error("a cut host answered")
	}
	n.Apply(scenario.Fault{Action: scenario.Heal, Host: far})
	if _, err := ping(time.Minute); err != nil {
		t.Errorf("a healed host did not answer: %v", err)
	}
}

func TestTCPNeverOutrunsACap(t *testing.T) {
	for name, caps := range map[string]caps{"uplink": {1, 1e3, 1e6, 1e6}, "downlink": {1e3, 10, 1e6, 1e6}, "trunk": {1e3, 1e3, 1e6, 10}} {
		t.Run(name, func(t *testing.T) {
			began := time.Now()
			receiver, mbit := flood(t, caps)
			_ = receiver.SetDeadline(began.Add(time.Minute))
			if _, err := io.CopyN(io.Discard, receiver, int64(mbit*1e6/8)); err != nil {
				t.Fatal(err)
			}
			if took := time.Since(began); took < time.Second {
				t.Errorf("a second's worth of data took %v", took)
			}
		})
	}
}

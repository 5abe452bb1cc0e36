package wan

import (
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/scenario"
)

const near, far = 0, 1

var farService = netip.AddrPortFrom(Address(far), 7000).String()

// startPair starts two hosts 20 ms apart.
func startPair(t *testing.T, nearMbit, farMbit float64) *Network {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	n, err := Start(&scenario.Scenario{
		Hosts:  []scenario.Host{{Mbit: nearMbit, Region: "near"}, {Mbit: farMbit, Region: "far"}},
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

func TestUDPRoundTripMatchesTheDelayUntilCut(t *testing.T) {
	n := startPair(t, 1000, 1000)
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
	ping := func() (time.Duration, error) {
		began := time.Now()
		_ = conn.SetDeadline(began.Add(300 * time.Millisecond))
		_, _ = conn.Write([]byte{1})
		_, err := conn.Read(make([]byte, 1))
		return time.Since(began), err
	}

	var trips []time.Duration
	for range 21 {
		trip, err := ping()
		if err != nil {
			t.Fatal(err)
		}
		trips = append(trips, trip)
	}
	slices.Sort(trips)
	t.Logf("round trip: min %v, median %v, max %v", trips[0], trips[10], trips[20])
	if trips[0] < 40*time.Millisecond || trips[10] > 42*time.Millisecond {
		t.Error("want 40 to 42 ms")
	}

	n.SetCut(far, true)
	if _, err := ping(); err == nil {
		t.Error("a cut host answered")
	}
	n.SetCut(far, false)
	if _, err := ping(); err != nil {
		t.Errorf("a healed host did not answer: %v", err)
	}
}

func TestTCPThroughputMatchesTheCap(t *testing.T) {
	for name, caps := range map[string][2]float64{
		"uplink 1":     {1, 1000},
		"downlink 10":  {1000, 10},
		"uplink 100":   {100, 1000},
		"downlink 300": {1000, 300},
	} {
		t.Run(name, func(t *testing.T) {
			n := startPair(t, caps[0], caps[1])
			l := open(t, n, far, func() (net.Listener, error) { return net.Listen("tcp4", farService) })
			sender := open(t, n, near, func() (net.Conn, error) { return net.Dial("tcp4", farService) })
			receiver, err := l.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer receiver.Close()
			go func() {
				for b, err := make([]byte, 1<<16), error(nil); err == nil; {
					_, err = sender.Write(b)
				}
			}()
			receiveFor := func(d time.Duration) (mbit float64) {
				_ = receiver.SetDeadline(time.Now().Add(d))
				bytes, _ := io.Copy(io.Discard, receiver)
				return float64(bytes) * 8 / 1e6 / d.Seconds()
			}
			receiveFor(2 * time.Second) // slow start
			got := receiveFor(4 * time.Second)
			want := min(caps[0], caps[1]) * 1448 / mtu // less the IP and TCP headers
			t.Logf("%.2f Mbit/s, of a possible %.2f", got, want)
			// Data held back by a loss can cross the edges of the window.
			if got < 0.9*want || got > 1.1*want {
				t.Error("want within 10%")
			}
		})
	}
}

package circuittest

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/circuit/onion"
	"lanternpost/lab/netem"
)

// crowdASlowLine returns circuits that are busy both ways, on a line that has just fallen to 100 kbit/s.
func crowdASlowLine(t *testing.T, n *Network, circuits int) []*client.Conn {
	s, line := n.newSession()
	conns := busyCircuits(t, n, s, circuits)
	line.Set(netem.Settings{Mbit: 0.1})
	return conns
}

func busyCircuits(t *testing.T, n *Network, s *client.Session, circuits int) []*client.Conn {
	exchange := func(c net.Conn) {
		go func() { _, _ = io.Copy(io.Discard, c) }()
		for err, piece := error(nil), make([]byte, 20_000); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = c.Write(piece)
		}
	}
	address, conns := n.Host(exchange), make([]*client.Conn, circuits)
	for i := range conns {
		conns[i] = dial(t, s, address)
		_ = conns[i].SetDeadline(time.Time{})
		go exchange(conns[i])
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(5 * time.Second)
	return conns
}

// endedByABottleneck returns how many such circuits end within a time.
func endedByABottleneck(t *testing.T, n *Network, circuits int, within time.Duration) (ended int) {
	conns := crowdASlowLine(t, n, circuits)
	time.Sleep(within)
	for _, conn := range conns {
		if conn.Err() != nil {
			ended++
		}
	}
	t.Logf("%d circuits have ended", ended)
	return ended
}

func TestMostOfACrowdOfTransfersOutlastASlowLine(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		if endedByABottleneck(t, n, 120, 10*time.Minute) > 8 {
			t.Fail()
		}
	})
}

func TestABottleneckEndsNoCircuit(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		if endedByABottleneck(t, n, 160, 20*time.Minute) > 0 {
			t.Fail()
		}
	})
}

// No exit has had the time to forget a circuit, so only silence may end one.
func TestACrowdedLineEndsNoCircuitWhoseExitIsHeard(t *testing.T) {
	t.Parallel()
	Simulate(t, withEntries(2), func(t *testing.T, n *Network) {
		conns := crowdASlowLine(t, n, 200)
		for range (onion.Hold - 30*time.Second) / time.Second {
			time.Sleep(time.Second)
			conns = slices.DeleteFunc(conns, func(conn *client.Conn) bool {
				if conn.Err() != nil && conn.Silence() < onion.Lease {
					t.Errorf("a circuit has ended after a silence of %v", conn.Silence())
				}
				return conn.Err() != nil
			})
		}
	})
}

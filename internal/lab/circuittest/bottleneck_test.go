package circuittest

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/lab/netem"
)

// endedByABottleneck returns how many of 120 circuits that are busy both ways end within ten minutes on a line of 100 kbit/s.
func endedByABottleneck(t *testing.T, n *Network) (ended int) {
	exchange := func(c net.Conn) {
		go func() { _, _ = io.Copy(io.Discard, c) }()
		for err, piece := error(nil), make([]byte, 20_000); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = c.Write(piece)
		}
	}
	address, conns := n.Host(exchange), make([]*client.Conn, 120)
	s, line := n.newSession()
	for i := range conns {
		conns[i] = dial(t, s, address)
		_ = conns[i].SetDeadline(time.Time{})
		go exchange(conns[i])
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(5 * time.Second)
	line.Set(netem.Settings{Mbit: 0.1})
	time.Sleep(10 * time.Minute)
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
		if endedByABottleneck(t, n) > 8 {
			t.Fail()
		}
	})
}

package circuittest

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/client"
	"lanternpost/internal/probe"
)

func TestProbeGetsAThirdOfALinkThatChatFills(t *testing.T) {
	t.Parallel()
	specs := Standard(100, 1)
	specs[0].Mbit = 10
	Simulate(t, spread(specs), func(t *testing.T, n *Network) {
		address := n.Host(func(c net.Conn) { _, _ = io.Copy(io.Discard, c) })
		var conns []*client.Conn
		for range 55 { // together, nearly as much as the entry's link carries
			s, _ := n.newSession()
			conn := dial(t, s, address, client.DialOptions{})
			if err := conn.Established(t.Context()); err != nil {
				t.Fatal(err)
			}
			conns = append(conns, conn)
		}
		for _, conn := range conns {
			go func() {
				for range 80 {
					_, _ = conn.Write(make([]byte, 1290))
					time.Sleep(75 * time.Millisecond)
				}
			}()
		}
		time.Sleep(2 * time.Second)
		socket, _ := n.Socket(100)
		prober := probe.New(n.Authority, socket, 100e6)
		defer prober.Close()
		entry := n.Nodes[0].Listed
		began := time.Now()
		bits, err := prober.Measure(t.Context(), entry.ID, entry.Addr, time.Second)
		if took := time.Since(began); err != nil || 3*bits < 10e6 || took > 2*time.Second {
			t.Errorf("measured %d bit/s of 10 Mbit/s in %v, %v", bits, took, err)
		}
	})
}

package circuittest

import (
	"errors"
	"sync"
	"testing"
	"time"

	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/client"
	"lanternpost/internal/testkit"
	"lanternpost/internal/transport/cell"
)

// A hostile entry spends the part of the exit's handshakes that belongs to the middle which all users need.
func TestJunkBuildsRefuseNoOpenCircuitItsNextConnection(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(append(withIdleMiddles(), bystanderRelay)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		address, conns := n.Host(echoStream), make([]*client.Connection, 40)
		for i := range conns {
			conns[i] = testkit.Must(s.Connect(t.Context(), address))
			testkit.Must(0, conns[i].Established(t.Context()))
		}
		var running sync.WaitGroup
		defer running.Wait()
		for _, middle := range n.Nodes[2:6] {
			p, create := n.puppetTo(middle, n.Nodes[6].identity), n.junkForTheExit(middle)
			p.flood(&running, func(id uint32) {
				if id%5 < 2 {
					p.send(cell.Create, id, create...)
				}
			})
		}
		time.Sleep(2500 * time.Millisecond)
		for _, last := range conns {
			conn := nextConnection(t, s, last, address)
			running.Go(func() {
				testkit.Must(conn.Write([]byte{1}))
				if _, err := conn.Read(make([]byte, 1)); errors.Is(err, reason.Overloaded) {
					t.Error("a connection was refused")
				}
			})
			time.Sleep(37*time.Millisecond + 131*time.Microsecond)
		}
	})
}

package circuittest

import (
	"io"
	"net"
	"testing"
	"time"

	"lanternpost/internal/circuit/client"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// An authority sends ten echoes a second for a minute, while a user uploads 100 kB a second.
func TestEndlessProbeSoonLearnsNothingOfARelaysTraffic(t *testing.T) {
	t.Parallel()
	Simulate(t, spread(Standard(20, 1)), func(t *testing.T, n *Network) {
		s, _ := n.newSession()
		conn := dial(t, s, n.Host(func(c net.Conn) { _, _ = io.Copy(io.Discard, c) }), client.DialOptions{})
		_ = conn.SetDeadline(time.Time{})
		spy, queue := n.puppetTo(n.Nodes[0], n.Authority), new(link.Queue)
		var seen uint64
		telling := 0
		for range 60 {
			for range 10 {
				_, _ = conn.Write(make([]byte, 10_000))
				spy.do(func() { spy.link.SendBulk(queue, spy.Cells.New(cell.Echo, 0).Append(make([]byte, cell.MaxBody)...)) })
				time.Sleep(100 * time.Millisecond)
			}
			spy.do(func() {
				if spy.Counters.BytesIn-seen > 13*link.FullPacket {
					telling++
				}
				seen = spy.Counters.BytesIn
			})
		}
		if telling == 0 || telling > 21 {
			t.Errorf("%d seconds brought it more than its echoes", telling)
		}
	})
}

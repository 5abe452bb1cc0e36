package circuittest

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/transport/udp"
	"lanternpost/lab/netem"
)

// meteredSocket counts what it receives, with headers.
type meteredSocket struct {
	udp.Socket
	received *atomic.Int64
}

func (s meteredSocket) Read(batch []udp.Datagram) (int, error) {
	count, err := s.Socket.Read(batch)
	for _, d := range batch[:count] {
		s.received.Add(int64(len(d.Data)) + 28)
	}
	return count, err
}

// The relay's line and all its peers are far faster than its cap, so only its own word holds them back.
// A new client's first flight comes unasked, so the first few seconds alone can be a tenth over.
func TestARelayReceivesNoMoreThanItsCap(t *testing.T) {
	t.Parallel()
	const capMbit, span = 2, 20 * time.Second
	for position, capped := range map[string]int{"entry": 0, "exit": 1, "middle": 2} {
		for _, uploads := range []bool{true, false} {
			if position == "exit" && !uploads {
				continue // that comes by TCP, which the exit reads only as fast as it may send
			}
			t.Run(fmt.Sprint(position, ", uploads ", uploads), func(t *testing.T) {
				t.Parallel()
				var received atomic.Int64
				specs := spread(Standard(20, 1))
				specs[capped].Mbit = capMbit
				specs[capped].Wrap = func(s udp.Socket) udp.Socket { return meteredSocket{s, &received} }
				Simulate(t, specs, func(t *testing.T, n *Network) {
					n.Nodes[capped].Link.Set(netem.Settings{Mbit: 1000})
					ends := map[bool]func(net.Conn){true: func(c net.Conn) { fill(c) }, false: func(c net.Conn) { _, _ = io.Copy(io.Discard, c) }}
					address := n.Host(ends[!uploads])
					for range 8 {
						s, _ := n.newSession()
						conn := dial(t, s, address)
						defer conn.Abort()
						go ends[uploads](conn)
					}
					time.Sleep(span)
					if mbit := float64(received.Load()) * 8 / 1e6 / span.Seconds(); mbit > 1.02*capMbit || mbit < capMbit/2 {
						t.Errorf("it received %.2f Mbit/s", mbit)
					}
				})
			})
		}
	}
}

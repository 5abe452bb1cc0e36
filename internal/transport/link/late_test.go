package link

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/transport/udp"
)

// lateSocket hands over what it has read after a wait, as a busy machine would.
type lateSocket struct {
	udp.Socket
	wait atomic.Int64
}

func (s *lateSocket) Read(batch []udp.Datagram) (int, error) {
	n, err := s.Socket.Read(batch)
	time.Sleep(time.Duration(s.wait.Load()))
	return n, err
}

func TestLateNodeTakesInLessAndDoesNotBlameThePath(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		_ = r.server.Close()
		n := newNode(r.wire.Listen(r.server.socket.LocalAddr()), &serverKey, 20e6)
		late := &lateSocket{Socket: n.socket}
		n.Endpoint.socket, r.server = late, n
		go func() { _ = n.Run() }()
		r.connect()
		first := r.client
		r.client = r.start(r.wire.NewAddr(), nil)
		r.connect()

		late.wait.Store(int64(60 * time.Millisecond))
		for i := range 60 {
			first.send(nil, i, 1, 500)
			r.client.send(nil, i, 1, 500)
			time.Sleep(20 * time.Millisecond)
		}
		n.do(func() {
			if in, out := n.access.in.Rate(), first.link.path.Rate(); in > 10e6/8 || out < unknownPath {
				t.Errorf("it takes in %.0f bytes a second, and its peer thinks that the path carries %.0f", in, out)
			}
		})
		late.wait.Store(0)
		_ = n.Close()
		time.Sleep(time.Second)
	})
}

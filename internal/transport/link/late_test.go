package link

import (
	"net"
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

// smallBuffer is a socket that is never empty, and whose packets are always fresh.
type smallBuffer struct {
	udp.Socket
	until time.Time
}

func (s smallBuffer) Read(batch []udp.Datagram) (int, error) {
	if time.Sleep(time.Millisecond); time.Now().After(s.until) {
		return 0, net.ErrClosed
	}
	for i := range batch {
		batch[i].Addr, batch[i].Arrived = stranger, time.Now()
	}
	return len(batch), nil
}

func TestNodeThatNeverEmptiesItsSocketShedsBulk(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		n := newNode(nil, &serverKey, 20e6)
		n.Endpoint.socket = smallBuffer{r.wire.Listen(r.wire.NewAddr()), time.Now().Add(time.Second)}
		if err := n.Run(); err != nil || n.ProcessorShare() > 0.5 {
			t.Errorf("it gives bulk %.2f of its link, %v", n.ProcessorShare(), err)
		}
	})
}

func TestLateNodeBlamesItsProcessorAndNotItsLink(t *testing.T) {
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
		for i := range 150 {
			first.send(nil, i, 1, 500)
			r.client.send(nil, i, 1, 500)
			time.Sleep(20 * time.Millisecond)
		}
		n.do(func() {
			if rate, share := n.access.ingress.Rate(), n.ProcessorShare(); rate != 20e6/8 || share > 0.5 {
				t.Errorf("it plans on %.0f bytes a second, and gives bulk %.2f of them", rate, share)
			}
		})
		late.wait.Store(0)
		_ = n.Close()
		time.Sleep(time.Second)
	})
}

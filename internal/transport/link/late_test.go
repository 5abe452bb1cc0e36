package link

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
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

func TestLateNodeIsSentLessUntilItCatchesUp(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		_ = r.server.Close()
		n := newNode(r.wire.Listen(r.server.socket.LocalAddr()), &serverKey, 20e6)
		late := &lateSocket{Socket: n.socket}
		n.Endpoint.socket, r.server = late, n
		go func() { _ = n.Run() }()
		r.connect()
		sender, queue := r.client, new(Queue)
		var unread time.Duration // the mean
		sentInTwoSeconds := func() (bytes uint64) {
			unread = 0
			sender.do(func() { bytes = sender.Counters.BytesOut })
			for range 100 {
				var waiting int
				sender.do(func() { waiting = queue.Len() })
				sender.send(queue, 0, 100-waiting, cell.MaxBody)
				n.do(func() { unread += n.access.lateness / 100 })
				time.Sleep(20 * time.Millisecond)
			}
			sender.do(func() { bytes = sender.Counters.BytesOut - bytes })
			return bytes
		}
		before := sentInTwoSeconds()

		late.wait.Store(int64(60 * time.Millisecond)) // a quarter of the link's rate
		sentInTwoSeconds()
		during := sentInTwoSeconds()
		lateness := unread

		late.wait.Store(0)
		sentInTwoSeconds()
		after := sentInTwoSeconds()
		if during > before/2 || lateness > 200*time.Millisecond || after < before*9/10 {
			t.Errorf("it was sent %d bytes, then %d that lay unread for %v, then %d", before, during, lateness, after)
		}
		_ = n.Close()
		time.Sleep(time.Second)
	})
}

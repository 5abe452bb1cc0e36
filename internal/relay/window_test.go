package relay

import (
	"testing"
	"time"
)

type bufferedConn struct {
	TCPConn
	buffer int
}

func (*bufferedConn) Path() (time.Duration, int) { return 50 * time.Millisecond, tcpSegment }
func (*bufferedConn) SetReceiveWindow(int)       {}

func (c *bufferedConn) SetReadBuffer(bytes int) error {
	c.buffer = 2 * bytes
	return nil
}

func TestUnreadDownloadsShareABudgetOfSocketBuffers(t *testing.T) {
	const downloads, memory = 1000, 8 << 20
	budget, windows, total := socketBudget{memory}, make([]receiveWindow, downloads), 0
	for i := range windows {
		conn := new(bufferedConn)
		windows[i].start(conn, &budget)
		windows[i].follow(conn, time.Second, tcpSegment, 10e6)
		windows[i].book(true)
		if total += conn.buffer; i == 0 && conn.buffer < 1<<20 {
			t.Errorf("a lone download has a buffer of %d bytes", conn.buffer)
		}
	}
	for i := range windows {
		windows[i].book(false)
	}
	if total > memory+downloads*leastBuffer || budget.free != memory {
		t.Errorf("the buffers took %d bytes, and %d came back", total, budget.free)
	}
}

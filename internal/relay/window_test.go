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

// followDownload has a window read a megabyte that leaves more in the socket.
func followDownload(w *receiveWindow, budget *socketBudget) *bufferedConn {
	conn := new(bufferedConn)
	w.start(conn, budget)
	w.follow(conn, time.Second, 1<<20, false, 10e6)
	return conn
}

func TestUnreadDownloadsShareABudgetOfSocketBuffers(t *testing.T) {
	const downloads, memory = 1000, 8 << 20
	budget, _ := newSocketBudgets(2 * memory)
	windows, total := make([]receiveWindow, downloads), 0
	for i := range windows {
		conn := followDownload(&windows[i], budget)
		if total += conn.buffer; i == 0 && conn.buffer < 1<<20 {
			t.Errorf("a lone download has a buffer of %d bytes", conn.buffer)
		}
	}
	for i := range windows {
		windows[i].resize(0, 0)
	}
	if total > memory+downloads*leastReadBuffer || budget.used != 0 {
		t.Errorf("the buffers took %d bytes, and %d did not come back", total, budget.used)
	}
}

func TestOnlyAnEmptyBufferIsTakenBackForOthers(t *testing.T) {
	budget, _ := newSocketBudgets(16 << 20)
	windows, conns := make([]receiveWindow, 100), make([]*bufferedConn, 100)
	for i := range windows {
		conns[i] = followDownload(&windows[i], budget)
	}
	sweep := func() int {
		for i := range windows {
			windows[i].rest(conns[i], time.Minute)
		}
		return followDownload(new(receiveWindow), budget).buffer
	}
	if got := sweep(); got > 2*leastReadBuffer {
		t.Errorf("beside full buffers, a new one has %d bytes", got)
	}
	for i := range windows {
		windows[i].readingSince = time.Second
	}
	if got := sweep(); got < 1<<20 {
		t.Errorf("beside empty buffers, a new one has %d bytes", got)
	}
}

func TestAllSocketsOfAFullExitFitTheirMemory(t *testing.T) {
	for budget := int64(32 << 20); budget <= 1<<30; budget += 7 << 20 {
		part := memoryPart(budget - SocketMemory(budget))
		reading, writing := newSocketBudgets(part)
		if most := int64(reading.size+writing.size) + (part/exitCost+1)*int64(reading.least+writing.least); most > SocketMemory(budget) {
			t.Errorf("of %d bytes, sockets can take %d", budget, most)
		}
	}
}

func TestNewConnectionsTakeTCPsFirstWindowsOnlyWhileMemoryIsAmple(t *testing.T) {
	budget, _ := newSocketBudgets(2 * ampleBudget)
	first, last := new(bufferedConn), new(bufferedConn)
	new(receiveWindow).start(first, budget)
	for range 10_000 {
		new(receiveWindow).start(last, budget)
	}
	if first.buffer != firstReadBuffer || last.buffer != leastReadBuffer || budget.short() {
		t.Errorf("the first has %d bytes, the last %d, and all have taken %d", first.buffer, last.buffer, budget.used)
	}
}

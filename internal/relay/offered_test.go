package relay

import (
	"testing"
	"time"

	"lanternpost/internal/base/clock"
)

func TestRestingDownloadsKeepWhatTheyWereOfferedAndLeaveRoomForStreams(t *testing.T) {
	budget, _ := newSocketBudgets(16 << 20)
	windows, conns := make([]receiveWindow, 100), make([]resendingConn, 100)
	for i := range windows {
		w, conn := &windows[i], &conns[i]
		w.start(conn, budget)
		w.follow(conn, time.Second, 1<<20, false, 10e6)
		conn.offered = conn.buffer - 4*tcpSegment
		w.follow(conn, time.Minute, 4*tcpSegment, true, 1e3)
		w.readingSince = time.Minute
		w.rest(conn, 2*time.Minute)
		w.readingSince, conn.held = clock.Never, min(conn.buffer, conn.offered) // its client pauses
	}
	if got := followDownload(&receiveWindow{resumes: true}, budget).buffer; got < budget.size/10 {
		t.Errorf("beside them, a stream's download has %d bytes", got)
	}
	budget.used = budget.size
	for i := range windows {
		if windows[i].pause(&conns[i], 3*time.Minute); conns[i].held < conns[i].offered || budget.debt() > 0 {
			t.Fatalf("download %d holds %d of %d bytes, with a debt of %d", i, conns[i].held, conns[i].offered, budget.debt())
		}
	}
	for i := range windows {
		windows[i].resize(0, 0)
	}
	if budget.bound != 0 {
		t.Errorf("%d bytes are still bound", budget.bound)
	}
}

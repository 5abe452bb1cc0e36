package relay

import (
	"testing"
	"time"
)

// wantBuffersBeside has plain connections download a megabyte each and rest, at an exit with the largest default memory.
func wantBuffersBeside(t *testing.T, resting int) {
	const memory = 4 << 30
	budget, _ := newSocketBudgets(memoryPart(memory - SocketMemory(memory)))
	for n := range resting + 1 {
		w, conn := new(receiveWindow), new(resendingConn)
		w.start(conn, budget)
		w.follow(conn, time.Second, 1<<20, true, 10e6)
		if conn.buffer < usualBuffer || n < 40 && conn.buffer < 1<<20 {
			t.Fatalf("beside %d resting connections, a download has a buffer of %d bytes", n, conn.buffer)
		}
		w.readingSince = time.Second
		w.rest(conn, time.Hour)
	}
}

func TestLargeBuffersAtRestLeaveRoomForMoreDownloads(t *testing.T) { wantBuffersBeside(t, 250) }

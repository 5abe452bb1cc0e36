package relay

import (
	"testing"
	"time"
)

func TestAllOfAFullExitsDownloadsCanPauseTogether(t *testing.T) {
	r := exitWithSpentBuffers(t)
	downloads := map[*receiveWindow]*resendingConn{}
	for ; r.roomFor(exitCost) > 0; r.streams++ {
		w, conn := new(receiveWindow), &resendingConn{held: leastReadBuffer + 1<<10, offered: leastReadBuffer + 2*tcpSegment}
		w.start(conn, r.readBuffers)
		downloads[w] = conn
	}
	refused := 0
	for w, conn := range downloads {
		if w.pause(conn, time.Minute); conn.held < conn.offered {
			refused++
		}
	}
	if refused > 0 || r.stateBytes() > r.part+2*exitCost {
		t.Errorf("%d of %d have no room, and all hold %d of %d bytes", refused, len(downloads), r.stateBytes(), r.part)
	}
}

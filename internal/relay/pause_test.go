package relay

import (
	"testing"
	"time"

	"lanternpost/internal/base/keys"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/testkit"
	"lanternpost/lab/memnet"
)

// resendingConn fills whatever room it is told of, and goes on resending until it holds all that it was offered.
type resendingConn struct {
	bufferedConn
	held, offered int
}

func (c *resendingConn) refusing() (int, bool) { return c.held, c.held < c.offered }
func (c *resendingConn) announceRoom()         { c.held = c.buffer }

func exitWith(t *testing.T, memory int64) *Relay {
	var network memnet.Network
	r := testkit.Must(New(Config{
		Identity: keys.Generate(), Socket: network.Listen(network.NewAddr()), Bandwidth: 1e6, Memory: memory,
		Directory: directory.Fixed(&consensus.Document{}),
	}))
	t.Cleanup(func() { r.endpoint.Close() })
	return r
}

// exitWithSpentBuffers returns an exit whose shared budget for downloads has nothing left.
func exitWithSpentBuffers(t *testing.T) *Relay {
	r := exitWith(t, 64<<20)
	r.readBuffers.used = r.readBuffers.size
	return r
}

// openDownload returns a download that was offered so much, and what pauses it for the tries that its destination makes before it gives up.
func openDownload(r *Relay, offered int) (w *receiveWindow, pause func() (whole bool)) {
	const tries = 5
	w, conn := &receiveWindow{largest: 1 << 20}, &resendingConn{held: leastReadBuffer, offered: offered}
	w.start(conn, r.readBuffers)
	return w, func() bool {
		for range tries {
			w.pause(conn, time.Minute)
		}
		return conn.held >= offered
	}
}

func pauseFor(r *Relay, offered int) (w *receiveWindow, whole bool) {
	w, pause := openDownload(r, offered)
	return w, pause()
}

func TestAPausedDownloadGetsRoomInTimeAndByItsNeed(t *testing.T) {
	r := exitWithSpentBuffers(t)
	for _, offered := range []int{18 << 10, 160 << 10, 1 << 20} {
		if w, whole := pauseFor(r, offered); !whole || w.extra > 4*(offered-leastReadBuffer) {
			t.Errorf("for %d bytes it has %d", offered, w.buffer)
		}
	}
}

func TestLargeBacklogsLeaveRoomForSmallOnes(t *testing.T) {
	r := exitWithSpentBuffers(t)
	for range 30 {
		pauseFor(r, 1<<20)
	}
	for i := range 100 {
		if _, whole := pauseFor(r, 18<<10); !whole {
			t.Fatalf("only %d had room", i)
		}
	}
}

func TestPausedDownloadsBorrowFromCircuitsThatHaveNotCome(t *testing.T) {
	r := exitWithSpentBuffers(t)
	places := r.roomFor(exitCost)
	windows, pauses := make([]*receiveWindow, 1000), make([]func() bool, 1000)
	for i := range windows {
		windows[i], pauses[i] = openDownload(r, 100<<10)
	}
	for _, pause := range pauses {
		pause()
	}
	left, debt := r.roomFor(exitCost), r.readBuffers.debt()
	if left < places/4 || left > places/3 || debt > (places-left+1)*leastBuffers {
		t.Errorf("a loan of %d bytes leaves %d of %d places", debt, left, places)
	}
	for _, w := range windows {
		w.resize(0, 0)
	}
	if left = r.roomFor(exitCost); left != places {
		t.Errorf("%d of %d places came back", left, places)
	}
}

package relay

import (
	"testing"
	"time"
)

// largestExit has the largest default memory.
func largestExit(t *testing.T) *Relay {
	const memory = 4 << 30
	return exitWith(t, memory-SocketMemory(memory))
}

// wantBuffersBeside has plain connections download a megabyte each and rest.
func wantBuffersBeside(t *testing.T, r *Relay, resting int) (windows []*receiveWindow, conns []*resendingConn) {
	for n := range resting + 1 {
		w, conn := new(receiveWindow), new(resendingConn)
		r.streams++
		w.start(conn, r.readBuffers)
		w.follow(conn, time.Second, 1<<20, true, 10e6)
		if conn.buffer < usualBuffer || n < 40 && conn.buffer < 1<<20 {
			t.Fatalf("beside %d resting connections, a download has a buffer of %d bytes", n, conn.buffer)
		}
		w.readingSince = time.Second
		w.rest(conn, time.Hour)
		windows, conns = append(windows, w), append(conns, conn)
	}
	return windows, conns
}

func TestLargeBuffersAtRestLeaveRoomForMoreDownloads(t *testing.T) {
	r := largestExit(t)
	if wantBuffersBeside(t, r, 250); r.readBuffers.debt() > 0 {
		t.Error("they have borrowed")
	}
}

func TestRestingDownloadsBorrowFromCircuitsThatHaveNotCome(t *testing.T) {
	r := largestExit(t)
	places := r.roomFor(exitCost)
	windows, conns := wantBuffersBeside(t, r, 2500)
	if left := r.roomFor(exitCost); left < places/2 {
		t.Errorf("%d of %d places are left", left, places)
	}
	if got := followDownload(&receiveWindow{resumes: true}, r.readBuffers).buffer; got < 1<<20 {
		t.Errorf("beside them, a stream's download has %d bytes", got)
	}
	held := 0
	for _, conn := range conns {
		held += conn.buffer
	}
	if most := r.readBuffers.size + (places-r.roomFor(exitCost))*leastBuffers; held > most {
		t.Errorf("the buffers have %d bytes, and the memory for them is %d", held, most)
	}
	for _, w := range windows {
		w.resize(0, 0)
		r.streams--
	}
	if left, b := r.roomFor(exitCost), r.readBuffers; left != places || b.bound != 0 || b.borrowed != 0 {
		t.Errorf("%d of %d places came back, with %d bytes bound and %d borrowed", left, places, b.bound, b.borrowed)
	}
}

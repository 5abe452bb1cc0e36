package relay

import (
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// usualBuffer is what a download wants at least, in bytes of the kernel's memory. About a third of that holds data.
	usualBuffer = 128 << 10
	// A buffer grows to bufferGrowth times what has been read in the last one or two usePeriods.
	bufferGrowth, usePeriod = 8, time.Second
)

// receiveWindow holds a destination to its grant of the inbound link, and to its part of the memory.
// The whole buffer is counted even while it is empty, since the destination can fill it at any time.
type receiveWindow struct {
	claim
	setAt        clock.Time
	due          int // bytes until it is worth three system calls again
	buffer       int
	wanted       int // the buffer that its grant calls for
	leftover     int // at most this is unread from when the buffer was larger, or if the claim is binding, may yet come
	used         [2]int
	usedSince    clock.Time
	readingSince clock.Time    // or clock.Never
	largest      int           // of the buffers that its grants have called for
	onLine       time.Duration // how long the segments of one acknowledgement take on the exit's line
	step         int           // the room that pause added last, since the last read
	resumes      bool          // its client carries on over another connection after a reset
}

// droppingConn is a connection whose kernel tells when a full buffer drops what its window had let in.
type droppingConn interface {
	refusing() (held int, yes bool)
	announceRoom()
}

// start makes the claim binding where pause can use it, since a window that was offered cannot be taken back.
func (w *receiveWindow) start(conn TCPConn, budget *socketBudget) {
	_, drops := conn.(droppingConn)
	w.binding = drops && !w.resumes
	w.budget, w.readingSince = budget, clock.Never
	w.fit(conn, budget.first())
}

func (w *receiveWindow) fit(conn TCPConn, want int) {
	if size := w.resize(want, w.leftover); size != w.buffer {
		w.buffer = size
		_ = conn.SetReadBuffer(size / 2) // which also stops the kernel from raising the window again
	}
}

// count notes a read. One that emptied the socket has left nothing over, but for the rest of a window that binds.
func (w *receiveWindow) count(now clock.Time, received int, emptied bool) {
	if age := now - w.usedSince; age > 2*usePeriod {
		w.used, w.usedSince = [2]int{}, now
	} else if age > usePeriod {
		w.used, w.usedSince = [2]int{0, w.used[0]}, now
	}
	w.used[0], w.due = min(w.used[0]+received, 1<<24), w.due-received
	if w.leftover = max(w.leftover-received, w.buffer); emptied && !w.binding {
		w.leftover = 0
	}
}

// follow takes a read of so many bytes, and the download's grant.
func (w *receiveWindow) follow(conn TCPConn, now clock.Time, received int, emptied bool, rate float64) {
	const period, slack, most = 40 * time.Millisecond, 4 * time.Millisecond, 2 << 20
	w.count(now, received, emptied)
	w.step = 0
	if outgrown := w.buffer < w.wanted && w.due < -w.buffer/8; now-w.setAt < period && !outgrown || w.due > 0 {
		return
	}
	w.setAt, w.due = now, 3*tcpSegment
	roundTrip, segment := conn.Path()
	window := max(min(int(rate*(roundTrip+slack+w.onLine).Seconds()), most, w.most()/3), 3*segment)
	earned := bufferGrowth * (w.used[0] + w.used[1])
	if !w.budget.short() {
		earned = max(earned, w.buffer)
	}
	w.wanted = min(max(3*window, usualBuffer), w.most())
	w.fit(conn, min(w.wanted, earned))
	w.largest = max(w.largest, w.buffer)
	if segment > 0 {
		conn.SetReceiveWindow(window)
	}
}

// rest takes back the buffer of a download that has nothing to read, if others need it.
func (w *receiveWindow) rest(conn TCPConn, now clock.Time) {
	if w.extra > 0 && !w.binding && now-usePeriod > w.readingSince && w.budget.short() {
		w.leftover = 0
		w.fit(conn, 0)
	}
}

// pause makes room for what a destination resends in vain, once its client has stopped reading. A full buffer can drop what
// its window had let in, and a destination that has closed its socket gives up unless all of that is in within about 100 s.
func (w *receiveWindow) pause(conn TCPConn, now clock.Time) {
	kernel, ok := conn.(droppingConn)
	if !ok || w.readingSince != clock.Never || now-w.setAt < 2*usePeriod {
		return
	}
	held, refusing := kernel.refusing()
	if !refusing {
		return
	}
	size := w.leftover // which the claim still covers
	if !w.binding || size <= max(w.buffer, held) {
		size = held + w.nextStep(held)
	}
	if !w.stretch(size, 0) {
		size = w.budget.least + w.extra
	}
	if size > w.buffer {
		w.buffer = size
		_ = conn.SetReadBuffer(size / 2)
		conn.SetReceiveWindow(3 * tcpSegment) // so that the new room fills in small steps
		kernel.announceRoom()                 // or the next try would only learn of it, and the one after may be too late
	}
}

// nextStep returns how much room to add to a full buffer. Most destinations have only a segment or
// two to resend. So if memory is short, the room starts small and grows with each vain try.
func (w *receiveWindow) nextStep(held int) int {
	const stepGrowth = 4
	enough := w.largest + w.largest/2
	w.step = max(min(stepGrowth*w.step, enough-held), leastStep)
	if !w.budget.short() {
		w.step = max(w.step, min(enough, w.most())-held)
	}
	for w.step > leastStep && !w.stretch(held+w.step, w.budget.spare) { // the last of the memory is for the least steps
		w.step = max(w.step/2, leastStep)
	}
	return w.step
}

package relay

import (
	"time"

	"lanternpost/internal/base/clock"
)

// A socket's buffer is at least usualBuffer while there is memory for that, and never under leastBuffer.
// These are bytes of the kernel's memory, of which about a third holds data.
const leastBuffer, usualBuffer = 12 << 10, 128 << 10

// socketBudget is the kernel's memory for the downloads whose buffers fill. The others hold next to nothing.
type socketBudget struct{ free int }

func (b *socketBudget) allowance() int { return max(b.free/4, leastBuffer) }

// receiveWindow holds a destination to its grant of the inbound link, and to its part of the memory.
type receiveWindow struct {
	budget *socketBudget
	setAt  clock.Time
	due    int // bytes until it is worth three system calls again
	buffer int
	booked int
}

// start shrinks a new socket's buffer if memory is short.
func (w *receiveWindow) start(conn TCPConn, budget *socketBudget) {
	w.budget, w.buffer = budget, min(usualBuffer, budget.allowance())
	if w.buffer < usualBuffer {
		_ = conn.SetReadBuffer(w.buffer / 2)
	}
}

// book counts the buffer for as long as the download lags behind its destination.
func (w *receiveWindow) book(lags bool) {
	w.budget.free += w.booked
	if w.booked = 0; lags {
		w.booked = w.buffer
	}
	w.budget.free -= w.booked
}

func (w *receiveWindow) follow(conn TCPConn, now clock.Time, received int, rate float64) {
	const period, slack, most = 40 * time.Millisecond, 4 * time.Millisecond, 2 << 20
	w.due -= received
	if now-w.setAt < period || w.due > 0 {
		return
	}
	w.setAt, w.due = now, 3*tcpSegment
	if roundTrip, segment := conn.Path(); segment > 0 {
		w.book(false)
		window := max(min(int(rate*(roundTrip+slack).Seconds()), most, w.budget.allowance()/3), 3*segment)
		w.buffer = max(3*window, min(usualBuffer, w.budget.allowance()))
		_ = conn.SetReadBuffer(w.buffer / 2) // which also stops the kernel from raising the window again
		conn.SetReceiveWindow(window)
	}
}

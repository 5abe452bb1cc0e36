package relay

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// recountPeriod is how soon the budget learns that a destination has taken what was written.
const recountPeriod = time.Second

// budgetedConn keeps what the kernel holds of an upload within a claim. It has one writer.
type budgetedConn struct {
	TCPConn
	kernel  kernelConn
	arrived arrivals // at the last call of refusing

	mu       sync.Mutex
	claim    claim
	room     int  // bytes that may be written before the next count
	buffer   int  // as set, or 0 while the kernel sizes it
	watching bool // there is a timer
}

func (c kernelConn) budgeted(conn TCPConn, budget *socketBudget) TCPConn {
	return &budgetedConn{TCPConn: conn, kernel: c, claim: claim{budget: budget}}
}

func (c *budgetedConn) Write(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		piece := c.reserve(len(p) - n)
		if piece == 0 {
			// A write would not wait, since the kernel adds to its last segment however full the buffer is.
			err = c.kernel.AwaitRoom()
			piece = max(c.reserve(len(p)-n), min(len(p)-n, tcpSegment)) // a socket that has failed needs a write to say so
		}
		if err == nil {
			piece, err = c.TCPConn.Write(p[n : n+piece])
			n += piece
		}
	}
	return n, err
}

// reserve returns how many of the bytes may be written now.
func (c *budgetedConn) reserve(want int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if want > c.room {
		c.recount(want)
	}
	if c.room < min(want, tcpSegment) {
		return 0
	}
	want = min(want, c.room)
	c.room -= want
	return want
}

func (c *budgetedConn) recount(more int) {
	held := c.kernel.unacknowledged()
	size := c.claim.resize(held+4*more, held)
	c.room = max(size-held, 0)
	// The buffer is what wakes a writer that has to wait. Once it is set, the kernel no longer raises it.
	if most := c.claim.most(); most != c.buffer && (c.buffer > 0 || c.room < more) {
		c.buffer = most
		_ = c.kernel.SetWriteBuffer(most / 2)
	}
	if c.claim.extra > 0 && !c.watching {
		c.watching = true
		time.AfterFunc(recountPeriod, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.watching = false
			c.recount(0)
		})
	}
}

// unacknowledged returns the bytes that the kernel holds for the destination, which are none once the socket is closed.
func (c kernelConn) unacknowledged() (bytes int) {
	c.control(func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	return bytes
}

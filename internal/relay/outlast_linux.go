package relay

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// outlastingConn has a time limit in place of the kernel's count of retries, which a full line of the exit's own uses up in seconds.
// Linux applies that limit to a closed window too, even if the destination answers. So it is lifted while the window is closed.
type outlastingConn struct {
	kernelConn
	outage   time.Duration
	watching atomic.Bool // there is a timer, since the kernel may hold bytes
}

func (c kernelConn) outlasting(outage time.Duration) TCPConn {
	c.setTimeLimit(outage)
	return &outlastingConn{kernelConn: c, outage: outage}
}

// setTimeLimit returns to the count of retries for zero.
func (c kernelConn) setTimeLimit(limit time.Duration) {
	c.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

func (c *outlastingConn) Write(p []byte) (int, error) {
	c.watch()
	defer c.watch()
	return c.kernelConn.Write(p)
}

func (c *outlastingConn) watch() {
	if !c.watching.Swap(true) {
		time.AfterFunc(c.outage/8, c.look)
	}
}

func (c *outlastingConn) look() {
	c.watching.Store(false)
	info, limit := c.info(), c.outage
	if closed := info.Notsent_bytes > 0 && info.Unacked == 0; closed {
		limit = 0
	}
	c.setTimeLimit(limit)
	if info.Notsent_bytes > 0 {
		c.watch()
	}
}

// CloseWrite first waits until the kernel has sent everything.
func (c *outlastingConn) CloseWrite() error {
	_ = c.Flush() // the end meets the same error
	return c.kernelConn.CloseWrite()
}

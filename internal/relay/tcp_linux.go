package relay

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/transport/tcp"
)

// A connection works without these settings, so their errors are ignored.

func (c kernelConn) control(work func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { work(int(fd)) })
	}
}

// outlast replaces the kernel's count of retries, which a full line of the exit's own uses up in seconds.
func (c kernelConn) outlast(outage time.Duration) {
	c.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(outage.Milliseconds()))
	})
}

func (c kernelConn) SetPacingRate(rate float64) {
	c.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(rate, math.MaxInt32)))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, tcp.Unsent(rate))
	})
}

func (c kernelConn) Path() (roundTrip time.Duration, segment int) {
	c.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip, segment = time.Duration(info.Min_rtt)*time.Microsecond, int(info.Advmss)
		}
	})
	return roundTrip, segment
}

func (c kernelConn) SetReceiveWindow(bytes int) {
	c.control(func(fd int) {
		// Fixing the buffer also stops the kernel from raising the clamp again.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, max(bytes*3/2, 64<<10))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, bytes)
	})
}

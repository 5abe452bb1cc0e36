package relay

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/transport/tcp"
)

// A connection works without these settings, so their errors are ignored.

func (c kernelConn) control(work func(fd int)) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { work(int(fd)) })
	}
}

// startSmall keeps a socket's first window within its first buffer, since a window cannot be taken back.
// A size that stayed locked while it connects would also keep all later windows under 64 KiB.
func (b *socketBudget) startSmall(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, b.first()/2)
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BUF_LOCK, 0)
}

func (c kernelConn) SetPacingRate(rate float64) {
	c.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(rate, math.MaxInt32)))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, tcp.Unsent(rate))
	})
}

// info returns zeros if the kernel does not answer.
func (c kernelConn) info() (info unix.TCPInfo) {
	c.control(func(fd int) {
		if got, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}

func (c kernelConn) Path() (roundTrip time.Duration, segment int) {
	info := c.info()
	return time.Duration(info.Min_rtt) * time.Microsecond, int(info.Advmss)
}

func (c kernelConn) Queue() (time.Duration, bool, int64) {
	info := c.info()
	queue, refused := queueOf(info)
	return queue, refused, int64(info.Bytes_retrans)
}

func queueOf(info unix.TCPInfo) (queue time.Duration, refused bool) {
	// TCP_CA_CWR follows a drop on the host, for one round trip. With TCPI_OPT_ECN a mark anywhere on the path causes it too.
	const reducingWindow, usesECN = 2, 8
	refused = info.Ca_state == reducingWindow && info.Options&usesECN == 0 && info.Notsent_bytes > 0
	// One that is resending has only old times, and one to a destination this near may not cross the exit's line at all.
	const nearby = 2000 // microseconds
	if refused || info.Retransmits > 0 || info.Lost > 0 || info.Min_rtt < nearby {
		return clock.Never, refused
	}
	// The smoothed round trip is slow to show a new queue, and the variation is not.
	return time.Duration(max(int64(info.Rtt)+2*int64(info.Rttvar)-int64(info.Min_rtt), 0)) * time.Microsecond, false
}

func (c kernelConn) SetReceiveWindow(bytes int) {
	c.control(func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, bytes)
	})
}

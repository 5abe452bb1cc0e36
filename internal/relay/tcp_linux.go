package relay

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/clock"
)

// TCP to a destination shares the exit's access link with its cells, and left
// alone it fills that link's buffer both ways. These settings are only for speed,
// so their errors are ignored.

func setOption(conn *net.TCPConn, set func(fd int)) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { set(int(fd)) })
	}
}

// paceSocket keeps uploads from bursting, and from piling up in the kernel.
func paceSocket(conn *net.TCPConn, rate float64) {
	setOption(conn, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, int(min(rate*0.9, math.MaxInt32)))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 16<<10)
	})
}

// receiveWindow holds a destination to its grant of the inbound link.
type receiveWindow struct{ setAt clock.Time }

func (w *receiveWindow) follow(conn *net.TCPConn, now clock.Time, rate float64) {
	const period, slack, most = 40 * time.Millisecond, 4 * time.Millisecond, 2 << 20
	if now-w.setAt < period {
		return
	}
	w.setAt = now
	setOption(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		roundTrip := time.Duration(info.Min_rtt)*time.Microsecond + slack
		window := min(max(int(rate*roundTrip.Seconds()), 3*int(info.Advmss)), most)
		// Fixing the buffer also stops the kernel from raising the clamp again.
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, max(window*3/2, 64<<10))
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP, window)
	})
}

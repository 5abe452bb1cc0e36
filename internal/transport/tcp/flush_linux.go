package tcp

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Flush waits until the kernel has sent everything, or the connection has failed. It must come before CloseWrite.
// Linux gives up on a peer that pauses for five minutes, if the socket is closed with bytes left.
func (c *Conn) Flush() error {
	return c.raw.Write(func(fd uintptr) bool {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 1) // so it is writable only then
		return writable(fd)
	})
}

// AwaitRoom blocks as a write does, until the socket has room or has failed.
func (c *Conn) AwaitRoom() error { return c.raw.Write(writable) }

func writable(fd uintptr) bool {
	for {
		if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0); !errors.Is(err, unix.EINTR) {
			return ready != 0
		}
	}
}

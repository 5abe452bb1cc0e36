package inbox

import "golang.org/x/sys/unix"

// peerHasClosed sees the end even behind unread bytes, such as the alert with which TLS closes.
func peerHasClosed(socket int) bool {
	for polled := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}; ; {
		if ready, err := unix.Poll(polled, 0); err != unix.EINTR {
			return ready > 0
		}
	}
}

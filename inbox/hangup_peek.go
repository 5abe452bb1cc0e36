//go:build unix && !linux

package inbox

import "syscall"

// peerHasClosed sees the end only once all before it has been read.
func peerHasClosed(socket int) bool {
	n, _, err := syscall.Recvfrom(socket, make([]byte, 1), syscall.MSG_PEEK)
	return n == 0 && err == nil || err == syscall.ECONNRESET
}

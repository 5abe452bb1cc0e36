//go:build unix

package inbox

import (
	"net"
	"syscall"
)

// hasHungUp reports whether nothing is left to read from a connection but its end. It neither waits nor takes anything.
func hasHungUp(conn net.Conn) (ended bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			n, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			ended = n == 0 && err == nil || err == syscall.ECONNRESET
		})
	}
	return ended || err != nil
}

//go:build unix

package inbox

import (
	"crypto/tls"
	"net"
	"syscall"
)

// hasHungUp reports whether a connection's other end has closed it. It neither waits nor takes anything.
func hasHungUp(conn net.Conn) (ended bool) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { ended = peerHasClosed(int(descriptor)) })
	}
	return ended || err != nil
}

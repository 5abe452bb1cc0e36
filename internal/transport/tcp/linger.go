package tcp

import (
	"cmp"
	"syscall"
)

// ResetOnClose is SetLinger(0) for a socket that has yet to connect. A dial that is cancelled
// as it completes would otherwise show its peer a connection that ends cleanly.
func ResetOnClose(socket syscall.RawConn) error {
	var failure error
	err := socket.Control(func(fd uintptr) { failure = setNoLinger(syscall.SetsockoptLinger, fd) })
	return cmp.Or(err, failure)
}

// setNoLinger is generic because a socket is an int on Unix, and a handle on Windows.
func setNoLinger[Socket ~int | ~uintptr](set func(Socket, int, int, *syscall.Linger) error, fd uintptr) error {
	return set(Socket(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
}

package udp

import "runtime"

// Tuned fits a socket to a relay that has its process to itself. shared says that
// the process has other sockets to serve promptly, as an exit has.
func Tuned(s Socket, shared bool) Socket {
	if runtime.GOMAXPROCS(0) > 1 {
		s = pipeline(s)
	}
	return doze(s, shared)
}

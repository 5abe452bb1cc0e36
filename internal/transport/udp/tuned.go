package udp

import "runtime"

// Tuned fits a socket to a node that has its process to itself. If it fails, the result can still be closed.
func Tuned(s Socket) (Socket, error) {
	if kernel, ok := s.(*socket); ok {
		kernel.acceptTrains()
	}
	s, err := doze(s)
	if err == nil && runtime.GOMAXPROCS(0) > 1 {
		s = pipeline(s)
	}
	return s, err
}

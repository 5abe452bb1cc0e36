//go:build !linux

package udp

// dedicate changes nothing here: without batched reads, a nap would gather nothing.
func dedicate(s *socket, _ func() bool) (Socket, error) { return s, nil }

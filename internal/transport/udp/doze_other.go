//go:build !linux

package udp

// doze changes nothing here: without batched reads, a nap would gather nothing.
func doze(s Socket) (Socket, error) { return s, nil }

//go:build !linux

package udp

// Dozing changes nothing here: without batched reads, a nap would gather nothing.
func Dozing(s Socket, _ bool) Socket { return s }

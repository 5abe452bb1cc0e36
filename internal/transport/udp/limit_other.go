//go:build !linux

package udp

// BufferLimit returns zero, since only Linux is known to cut a buffer's size silently.
func BufferLimit() int { return 0 }

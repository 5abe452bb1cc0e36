//go:build !linux

package tcp

// Flush leaves the last bytes to the kernel. Only Linux is known to give up on them.
func (*Conn) Flush() error { return nil }

package udp

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// BufferLimit returns the lower of the kernel's limits on a socket's two buffers, up to BufferBytes, or zero if that is
// unknown. The limits hold for TCP too. The kernel applies them silently, so it asks a socket what it was given.
func BufferLimit() (bytes int) {
	s, err := open(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 0))
	if err != nil {
		return 0
	}
	defer s.Close()
	_ = s.raw.Control(func(fd uintptr) {
		reading, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF)
		writing, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF)
		bytes = max(min(reading, writing), 0) / 2 // it doubles a size, for its overhead
	})
	return bytes
}

package mesh

import (
	"net"

	"golang.org/x/sys/unix"
)

// keepUnsentShort leaves the queue with the outbox. In the kernel, chat would wait behind megabytes of bulk.
func keepUnsentShort(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // a link works without it
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bufferBytes)
			})
		}
	}
}

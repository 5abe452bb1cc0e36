package tcp

import "syscall"

func setMaxSegment(fd uintptr, bytes int) {
	_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, bytes) // most paths work without
}

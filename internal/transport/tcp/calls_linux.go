package tcp

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

func receive(fd uintptr, b []byte) (int, syscall.Errno) { return socketCall(unix.SYS_RECVFROM, fd, b) }

func send(fd uintptr, b []byte) (int, syscall.Errno) { return socketCall(unix.SYS_SENDTO, fd, b) }

// socketCall skips the file layer's checks, and does not tell the runtime.
func socketCall(call, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}

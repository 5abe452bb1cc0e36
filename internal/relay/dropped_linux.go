package relay

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasDropped reports whether the kernel has ever discarded a segment of the download.
func (c *budgetedConn) hasDropped() bool {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	c.kernel.control(func(fd int) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info[unix.SK_MEMINFO_DROPS] > 0
}

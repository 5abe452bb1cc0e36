package relay

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// arrivals counts a download's segments of data, and the bytes that the kernel has kept of them in order.
type arrivals struct {
	segments uint32
	bytes    uint64
}

// refusing reports whether data has come since the last call and none was kept. It also returns the memory that the download holds.
// The kernel's own count of drops will not do, since it includes the probes of a window that closed cleanly.
func (c *budgetedConn) refusing() (held int, yes bool) {
	before, now := c.arrived, c.kernel.info()
	c.arrived = arrivals{now.Data_segs_in, now.Bytes_received}
	if c.arrived.segments == before.segments || c.arrived.bytes != before.bytes {
		return 0, false
	}
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	c.kernel.control(func(fd int) {
		_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return int(info[unix.SK_MEMINFO_RMEM_ALLOC]), true
}

// announceRoom has the kernel tell the destination of a window that has opened, as it does after any read. Nothing else may be reading.
func (c *budgetedConn) announceRoom() {
	c.kernel.control(func(fd int) {
		// With nothing unread, even a peek would take a reset's error, and the next read would see a clean end.
		if unread, _ := unix.IoctlGetInt(fd, unix.SIOCINQ); unread > 0 {
			_, _, _ = unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
		}
	})
}

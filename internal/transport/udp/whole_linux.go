package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// keepWhole forbids fragments and ignores ICMP, or goes back to the default. A socket may serve both families, and refuses the option of one that it does not.
func keepWhole(fd uintptr, whole bool) {
	ipv4, ipv6 := unix.IP_PMTUDISC_WANT, unix.IPV6_PMTUDISC_WANT
	if whole {
		ipv4, ipv6 = unix.IP_PMTUDISC_PROBE, unix.IPV6_PMTUDISC_PROBE
	}
	setOption(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, ipv4)
	setOption(fd, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, ipv6)
}

// setOption does not tell the runtime, which would wake its monitor.
func setOption(fd, level, option uintptr, to int) {
	value := int32(to)
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, level, option, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}

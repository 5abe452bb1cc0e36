package udp

import "golang.org/x/sys/unix"

// keepWhole forbids fragments and ignores ICMP, or goes back to the default. A socket may serve both families, and refuses the option of one that it does not.
func keepWhole(fd uintptr, whole bool) {
	ipv4, ipv6 := unix.IP_PMTUDISC_WANT, unix.IPV6_PMTUDISC_WANT
	if whole {
		ipv4, ipv6 = unix.IP_PMTUDISC_PROBE, unix.IPV6_PMTUDISC_PROBE
	}
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, ipv4)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, ipv6)
}

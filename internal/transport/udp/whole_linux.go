package udp

import "golang.org/x/sys/unix"

// keepWhole forbids fragments, so that a large probe tells how wide the path is (RFC 8899). ICMP is
// then ignored too. A socket may serve both families, and refuses the option of one that it does not.
func keepWhole(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
}

//go:build darwin || freebsd

package udp

import "golang.org/x/sys/unix"

func keepWhole(fd uintptr, whole bool) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_DONTFRAG, optionValue(whole))
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, optionValue(whole))
}

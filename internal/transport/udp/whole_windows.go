package udp

import "syscall"

func keepWhole(fd uintptr) {
	const dontFragment = 14 // IP_DONTFRAGMENT and IPV6_DONTFRAG
	_ = syscall.SetsockoptInt(syscall.Handle(fd), syscall.IPPROTO_IP, dontFragment, 1)
	_ = syscall.SetsockoptInt(syscall.Handle(fd), syscall.IPPROTO_IPV6, dontFragment, 1)
}

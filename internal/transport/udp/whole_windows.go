package udp

import "syscall"

func keepWhole(fd uintptr, whole bool) {
	const dontFragment = 14 // IP_DONTFRAGMENT and IPV6_DONTFRAG
	_ = syscall.SetsockoptInt(syscall.Handle(fd), syscall.IPPROTO_IP, dontFragment, optionValue(whole))
	_ = syscall.SetsockoptInt(syscall.Handle(fd), syscall.IPPROTO_IPV6, dontFragment, optionValue(whole))
}

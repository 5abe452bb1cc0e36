//go:build !linux && !darwin && !freebsd && !windows

package udp

func keepWhole(uintptr, bool) {}

//go:build unix && !linux

package tcp

import "syscall"

func receive(fd uintptr, b []byte) (int, syscall.Errno) { return fileCall(syscall.Read, fd, b) }

func send(fd uintptr, b []byte) (int, syscall.Errno) { return fileCall(syscall.Write, fd, b) }

func fileCall(call func(int, []byte) (int, error), fd uintptr, b []byte) (int, syscall.Errno) {
	for {
		n, err := call(int(fd), b)
		if errno, _ := err.(syscall.Errno); errno != syscall.EINTR { //nolint:errorlint // a system call's error is not wrapped
			return n, errno
		}
	}
}

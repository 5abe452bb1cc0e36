//go:build unix

package tcp

import (
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

type transfers struct {
	raw     syscall.RawConn
	in, out transfer
	writeFault
}

// transfer is the argument and the result of one direction's system calls.
type transfer struct {
	sync.Mutex
	rest  []byte
	errno syscall.Errno
	try   func(fd uintptr) (done bool) // made once, so that it is not allocated for each call
}

func (c *Conn) init() {
	c.raw, _ = c.SyscallConn() // fails only for nil
	c.in.try = func(fd uintptr) bool { return c.in.move(receive, fd) != unix.EAGAIN }
	c.out.try = func(fd uintptr) bool {
		c.sending.Lock()
		defer c.sending.Unlock()
		for len(c.out.rest) > 0 && c.out.move(send, fd) == 0 {
			continue
		}
		if errno := c.out.errno; errno != 0 && errno != unix.EAGAIN && errno != unix.EPIPE { // EPIPE follows a true end
			c.broken = &net.OpError{Op: "read", Net: "tcp", Err: os.NewSyscallError("read", errno)}
		}
		return c.out.errno != unix.EAGAIN
	}
}

// move makes one system call, which is receive or send.
func (t *transfer) move(call func(fd uintptr, b []byte) (int, syscall.Errno), fd uintptr) syscall.Errno {
	n, errno := call(fd, t.rest)
	t.rest, t.errno = t.rest[max(n, 0):], errno
	return errno
}

func (t *transfer) run(op string, wait func(func(uintptr) bool) error, b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	t.Lock()
	defer t.Unlock()
	t.rest = b
	err = wait(t.try)
	n, t.rest = len(b)-len(t.rest), nil
	if err == nil && t.errno != 0 {
		err = &net.OpError{Op: op, Net: "tcp", Err: os.NewSyscallError(op, t.errno)}
	}
	return n, err
}

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.in.run("read", c.raw.Read, b)
	if n == 0 && err == nil && len(b) > 0 {
		return 0, c.endOfInput()
	}
	return n, err
}

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (int, error) { return c.out.run("write", c.raw.Write, b) }

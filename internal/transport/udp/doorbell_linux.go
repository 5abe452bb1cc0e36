package udp

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// descriptor is one that any goroutine may close.
type descriptor struct {
	file *os.File
	raw  syscall.RawConn
}

// adopt returns a descriptor that never blocks, and that the runtime's poller watches only if asked to.
func adopt(fd int, err error, watched bool) (d descriptor, _ error) {
	if err != nil {
		return d, err
	}
	before := unix.SetNonblock(fd, watched) // which is what NewFile goes by
	d.file = os.NewFile(uintptr(fd), "udp")
	d.raw, err = d.file.SyscallConn()
	return d, errors.Join(before, err, unix.SetNonblock(fd, true))
}

// doorbell stands between a socket and the runtime's poller, so that a process can be idle while
// datagrams gather. It rings at its timer, and for each datagram while it listens.
type doorbell struct {
	socket, timer, poller descriptor
	socketFD              int
	listening             bool
	after                 time.Duration
	wind                  func(fd uintptr)
}

// newDoorbell takes over conn's socket, and closes conn.
func newDoorbell(conn *net.UDPConn, raw syscall.RawConn) (*doorbell, error) {
	b := new(doorbell)
	b.wind = func(fd uintptr) {
		_ = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(b.after))}, nil)
	}
	var socketErr error
	err := raw.Control(func(fd uintptr) {
		b.socketFD, socketErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		b.socket, socketErr = adopt(b.socketFD, socketErr, false)
	})
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	b.timer, timerErr = adopt(timer, timerErr, false)
	poller, pollerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	b.poller, pollerErr = adopt(poller, pollerErr, true)
	if err = errors.Join(err, socketErr, timerErr, pollerErr, conn.Close()); err != nil {
		return b, err
	}
	return b, unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN})
}

// listen says whether datagrams ring the bell. Only the reader calls it.
func (b *doorbell) listen(on bool) error {
	if on == b.listening {
		return nil
	}
	return b.toggle()
}

func (b *doorbell) toggle() (err error) {
	change := unix.EPOLL_CTL_ADD
	if b.listening {
		change = unix.EPOLL_CTL_DEL
	}
	if b.poller.raw.Control(func(fd uintptr) {
		err = unix.EpollCtl(int(fd), change, b.socketFD, &unix.EpollEvent{Events: unix.EPOLLIN})
	}) != nil {
		return net.ErrClosed
	} else if err == nil {
		b.listening = !b.listening
	}
	return err
}

// ringAt sets the timer. Calls must not overlap.
func (b *doorbell) ringAt(t time.Time) {
	b.after = max(time.Until(t), 1)
	_ = b.timer.raw.Control(b.wind) // fails only once closed
}

// await calls look now and after each ring, until that is done.
func (b *doorbell) await(look func(uintptr) (done bool)) error {
	if b.poller.raw.Read(look) != nil {
		return net.ErrClosed
	}
	return nil
}

// Close begins with the poller, which waits for any use of socketFD.
func (b *doorbell) Close() error {
	return errors.Join(b.poller.file.Close(), b.timer.file.Close(), b.socket.file.Close())
}

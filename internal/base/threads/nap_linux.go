package threads

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Napper lets a process that keeps to one thread sleep through its network's events, and then
// take them all at once. It is for one goroutine.
type Napper struct {
	bell *os.File
	raw  syscall.RawConn
	ring func(fd uintptr) (done bool)
	rung bool
}

// NewNapper returns one that must be closed.
func NewNapper() (*Napper, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	n := &Napper{bell: os.NewFile(uintptr(fd), "bell")}
	n.ring = n.ringBell
	n.raw, err = n.bell.SyscallConn()
	return n, err
}

// Nap holds the thread until a time. The runtime's own sleep would wake for every packet.
func (*Napper) Nap(until time.Time) {
	for left := time.Until(until); left > 0; left = time.Until(until) { // a signal ends the call early
		timeout := unix.NsecToTimespec(int64(left))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	}
}

// Yield returns once the other goroutines have run out of work, and those whose sockets are ready
// have had a turn. It rings a bell, which the runtime hears only when it polls the sockets.
func (n *Napper) Yield() {
	n.rung = false
	_ = n.raw.Read(n.ring) // fails only once closed
	runtime.Gosched()
}

func (n *Napper) ringBell(fd uintptr) (done bool) {
	if n.rung {
		return true
	}
	n.rung = true
	count := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno != 0
}

// Close frees the bell.
func (n *Napper) Close() error { return n.bell.Close() }

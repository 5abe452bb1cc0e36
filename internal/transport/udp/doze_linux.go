package udp

import (
	"errors"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const nap = time.Millisecond

// doze returns a socket that, while packets come thick and fast, naps before
// each read. Waking up costs more than forwarding does, and a nap gathers several
// packets for one wake-up.
func doze(s Socket) (Socket, error) {
	bell, ring, err := os.Pipe()
	if err != nil {
		return s, err
	}
	return &dozing{Socket: s, bell: bell, ring: ring}, nil
}

type dozing struct {
	Socket
	bell, ring        *os.File // the ends of a pipe, for yield
	busy              bool
	readAt, yieldedAt time.Time
	full              bool // the last read filled its batch
}

func (d *dozing) Read(batch []Datagram) (int, error) {
	napped, soon := d.busy, nap/2
	if napped || d.full && d.readAt.Sub(d.yieldedAt) > nap {
		d.yield()
		d.yieldedAt = d.readAt
	}
	if napped {
		// The runtime's own sleep would wake for every packet that its poller sees.
		length := unix.NsecToTimespec(int64(nap - time.Since(d.readAt)))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0) // fails if it is negative
		soon = nap * 3 / 2
	}
	n, err := d.Socket.Read(batch)
	now := time.Now()
	d.full = n == len(batch)
	d.busy = (n > 0 || napped) && !d.full && now.Sub(d.readAt) < soon
	d.readAt = now
	return n, err
}

// yield lets the process serve its other sockets: an entry's tunnels, and an exit's
// destinations. The runtime polls them only when a thread is idle, or every 10 ms,
// and a busy reader never is. Waiting for a pipe that is already readable makes it poll.
func (d *dozing) yield() {
	raw, err := d.bell.SyscallConn()
	if err != nil {
		return
	}
	var token [1]byte
	rung := false
	_ = raw.Read(func(fd uintptr) (done bool) { // fails only once closed
		if rung {
			_, _ = unix.Read(int(fd), token[:])
			return true
		}
		_, err := d.ring.Write(token[:])
		rung = true
		return err != nil
	})
	runtime.Gosched()
}

func (d *dozing) Close() error {
	return errors.Join(d.Socket.Close(), d.ring.Close(), d.bell.Close())
}

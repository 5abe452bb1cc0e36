package udp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const nap = time.Millisecond

// doze returns a socket that, while packets come thick and fast, naps before
// each read. Waking up costs more than forwarding does, and a nap gathers several
// packets for one wake-up. The nap holds its thread, so if the process has other
// sockets to serve promptly, shared must be set, and every second read waits as usual.
func doze(s Socket, shared bool) Socket {
	return &dozing{Socket: s, shared: shared}
}

type dozing struct {
	Socket
	shared, busy bool
	readAt       time.Time
}

func (d *dozing) Read(batch []Datagram) (int, error) {
	napped, soon := d.busy, nap/2
	if napped {
		// The runtime's own sleep would wake for every packet that its poller sees.
		length := unix.NsecToTimespec(int64(nap - time.Since(d.readAt)))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0) // fails if it is negative
		soon = nap * 3 / 2
	}
	n, err := d.Socket.Read(batch)
	now := time.Now()
	d.busy = (n > 0 || napped) && n < len(batch) && now.Sub(d.readAt) < soon && (!napped || !d.shared)
	d.readAt = now
	return n, err
}

package udp

import (
	"sync"
	"syscall"
)

// BaseDatagram is the payload that every path must carry, in fragments if need be. With IPv6 it makes 1,280 bytes.
// A larger one is never fragmented, so its fate tells how wide the path is (RFC 8899). No path fragments a smallDatagram.
const BaseDatagram, smallDatagram = 1232, 512

// fragmenting is a socket's setting. Systems have none for a single datagram, so it changes whenever one needs that.
type fragmenting struct {
	mu        sync.RWMutex
	forbidden bool
}

func (f *fragmenting) suits(d *Datagram) bool {
	if len(d.Data) > BaseDatagram {
		return f.forbidden
	}
	return !f.forbidden || d.Fits || len(d.Data) <= smallDatagram
}

// send makes the setting suit the first of batch, and passes on all those in a row that it then suits.
// Calls that need no change run side by side.
func (f *fragmenting) send(raw syscall.RawConn, batch []Datagram, send func([]Datagram)) {
	f.mu.RLock()
	if f.suits(&batch[0]) {
		defer f.mu.RUnlock()
	} else {
		f.mu.RUnlock()
		f.mu.Lock()
		defer f.mu.Unlock()
		f.forbidden = len(batch[0].Data) > BaseDatagram
		_ = raw.Control(func(fd uintptr) { keepWhole(fd, f.forbidden) })
	}
	n := 1
	for n < len(batch) && f.suits(&batch[n]) {
		n++
	}
	send(batch[:n])
}

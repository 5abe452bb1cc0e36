package udp

import "syscall"

// BaseDatagram is the payload that every path must carry, in fragments if need be. With IPv6 it makes 1,280 bytes.
// A larger one is never fragmented, so its fate tells how wide the path is (RFC 8899). No path fragments a smallDatagram.
const BaseDatagram, smallDatagram = 1232, 512

// fragmenting is a socket's setting. Systems have none for a single datagram, so it changes whenever one needs that.
type fragmenting struct{ forbidden bool }

func (f *fragmenting) suits(d *Datagram) bool {
	if len(d.Data) > BaseDatagram {
		return f.forbidden
	}
	return !f.forbidden || d.Fits || len(d.Data) <= smallDatagram
}

// prepare makes the setting suit the first of batch, and returns all those in a row that it then suits.
func (f *fragmenting) prepare(raw syscall.RawConn, batch []Datagram) []Datagram {
	if !f.suits(&batch[0]) {
		f.forbidden = !f.forbidden
		_ = raw.Control(func(fd uintptr) { keepWhole(fd, f.forbidden) })
	}
	n := 1
	for n < len(batch) && f.suits(&batch[n]) {
		n++
	}
	return batch[:n]
}

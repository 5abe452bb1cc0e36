package udp

import "golang.org/x/sys/unix"

// The kernel's limits on a message, and on the datagrams in one.
const maxMessage, maxSegments = 65_000, 64

// trainLength returns how many of batch's first datagrams can go in one message. Only the last may be shorter.
func trainLength(batch []Datagram) int {
	first, n := &batch[0], 1
	size := len(first.Data)
	for ; first.Train && n < min(len(batch), maxSegments) && (n+1)*size <= maxMessage && len(batch[n-1].Data) == size; n++ {
		if d := &batch[n]; !d.Train || d.Addr != first.Addr || d.Local != first.Local || d.Interface != first.Interface || len(d.Data) > size || len(d.Data) == 0 {
			break
		}
	}
	return n
}

// acceptTrains lets the kernel hand over a train in one message, if it can. That takes 64 KiB of
// address space for each datagram of a batch, which is resident only as far as trains have reached.
func (b *batcher) acceptTrains() {
	_ = b.raw.Control(func(fd uintptr) {
		if unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_GRO, 1) == nil {
			b.trains = new(trainReader)
		}
	})
}

// trainReader cuts up trains. A message starts in the reader's own buffer, so that
// single datagrams need no copy, and overflows into one of these.
type trainReader struct {
	buffers        [][]byte // not arrays, whose check for nil would touch a page of each
	waiting, spare []Datagram
}

func (t *trainReader) overflow(message, head int) []byte {
	if message == len(t.buffers) {
		t.buffers = append(t.buffers, make([]byte, 1<<16))
	}
	buffer := t.buffers[message]
	return buffer[min(head, len(buffer)):]
}

// add takes a message of size bytes, which begins in head.Data.
func (t *trainReader) add(message int, head Datagram, size, segment int) {
	rest := t.buffers[message][:size]
	copy(rest, head.Data)
	if segment == 0 {
		segment = size
	}
	if len(t.waiting) == 0 {
		t.waiting = t.spare[:0]
	}
	for more := true; more; more = len(rest) > 0 {
		head.Data = rest[:min(segment, len(rest))]
		t.waiting, rest = append(t.waiting, head), rest[len(head.Data):]
	}
	t.spare = t.waiting
}

// take moves waiting datagrams into batch, and returns how many.
func (t *trainReader) take(batch []Datagram) int {
	n := min(len(batch), len(t.waiting))
	for i, d := range t.waiting[:n] {
		room := batch[i].Data[:cap(batch[i].Data)]
		d.Data = room[:copy(room, d.Data)]
		batch[i] = d
	}
	t.waiting = t.waiting[n:]
	return n
}

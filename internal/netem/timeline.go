package netem

import (
	"container/heap"
	"net/netip"
	"sync"
	"time"
)

// maxDatagram is the most that a datagram may hold in a 1500-byte IPv4 packet.
const (
	udpOverhead = 28
	maxDatagram = 1500 - udpOverhead
)

// packet is a datagram that is held until it is due.
type packet struct {
	due    time.Duration
	addr   netip.AddrPort
	size   int
	buffer [maxDatagram]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

func (p *packet) data() []byte { return p.buffer[:p.size] }

// timeline is a heap of packets, the next one due first.
type timeline []*packet

func (t *timeline) hold(due time.Duration, addr netip.AddrPort, data []byte) {
	p := packets.Get().(*packet)
	p.due, p.addr, p.size = due, addr, copy(p.buffer[:], data)
	heap.Push(t, p)
}

// takeDue returns the next packet due by now, or nil.
func (t *timeline) takeDue(now time.Duration) *packet {
	if len(*t) == 0 || (*t)[0].due > now {
		return nil
	}
	return heap.Pop(t).(*packet)
}

func (t *timeline) Len() int           { return len(*t) }
func (t *timeline) Less(i, j int) bool { return (*t)[i].due < (*t)[j].due }
func (t *timeline) Swap(i, j int)      { (*t)[i], (*t)[j] = (*t)[j], (*t)[i] }
func (t *timeline) Push(p any)         { *t = append(*t, p.(*packet)) }

func (t *timeline) Pop() any {
	last := len(*t) - 1
	p := (*t)[last]
	(*t)[last], *t = nil, (*t)[:last]
	return p
}

package netem

import (
	"math"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"

	"lanternpost/internal/transport/udp"
)

// maxDatagram is the most that a datagram may hold in a 1500-byte IPv4 packet.
const (
	udpOverhead = 28
	maxDatagram = 1500 - udpOverhead
)

// packet is a datagram that is held until it is due.
type packet struct {
	addr   netip.AddrPort
	size   int
	train  bool
	buffer [maxDatagram]byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

func newPacket(d udp.Datagram) *packet {
	p := packets.Get().(*packet)
	p.addr, p.train, p.size = d.Addr, d.Train, copy(p.buffer[:], d.Data)
	return p
}

func (p *packet) data() []byte { return p.buffer[:p.size] }

// timeline holds packets in the order that they are due, and equals in the order that they came.
type timeline []held

type held struct {
	due time.Duration
	*packet
}

func (t *timeline) put(due time.Duration, p *packet) {
	place := sort.Search(len(*t), func(i int) bool { return (*t)[i].due > due })
	*t = slices.Insert(*t, place, held{due, p})
}

// next returns when the first packet is due.
func (t timeline) next() time.Duration {
	if len(t) == 0 {
		return math.MaxInt64
	}
	return t[0].due
}

func (t *timeline) take() *packet {
	p := (*t)[0].packet
	(*t)[0] = held{}
	if len(*t) == 1 {
		*t = (*t)[:0] // which keeps its room
	} else {
		*t = (*t)[1:]
	}
	return p
}

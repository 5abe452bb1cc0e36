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
type timeline struct {
	held []held
	room []held // the whole array, whose front has been taken
}

type held struct {
	due time.Duration
	*packet
}

func (t *timeline) put(due time.Duration, p *packet) {
	if len(t.held) == cap(t.held) {
		if len(t.room) <= 2*len(t.held) {
			t.room = make([]held, 2*len(t.held)+8)
		}
		t.held = t.room[:copy(t.room, t.held)]
		clear(t.room[len(t.held):])
	}
	place := len(t.held)
	if place > 0 && t.held[place-1].due > due {
		place = sort.Search(place, func(i int) bool { return t.held[i].due > due })
	}
	t.held = slices.Insert(t.held, place, held{due, p})
}

// next returns when the first packet is due.
func (t *timeline) next() time.Duration {
	if len(t.held) == 0 {
		return math.MaxInt64
	}
	return t.held[0].due
}

func (t *timeline) take() *packet {
	p := t.held[0].packet
	t.held[0], t.held = held{}, t.held[1:]
	return p
}

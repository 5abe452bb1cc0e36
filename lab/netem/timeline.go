package netem

import (
	"encoding/binary"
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
	due      time.Duration
	addr     netip.AddrPort
	page     *page
	from, to uint16
	train    bool
}

func (p *packet) data() []byte { return p.page.bytes[p.from:p.to] }

func (p *packet) size() int { return int(p.to - p.from) }

// page holds packets' bytes end to end. They grow cold while they wait, and memory is far quicker to write and read in order.
type page struct {
	used, packets int
	bytes         [32<<10 - 16]byte
}

var pages = sync.Pool{New: func() any { return new(page) }}

// spool is where one goroutine at a time keeps packets.
type spool struct{ last *page }

func (s *spool) keep(due time.Duration, d udp.Datagram) packet {
	if s.last == nil || s.last.used+len(d.Data) > len(s.last.bytes) {
		s.last = pages.Get().(*page)
	}
	page, from := s.last, s.last.used
	page.used, page.packets = from+copy(page.bytes[from:], d.Data), page.packets+1
	return packet{due, d.Addr, page, uint16(from), uint16(page.used), d.Train}
}

func (s *spool) free(p *packet) {
	if p.page.packets--; p.page.packets > 0 {
		return
	}
	if p.page.used = 0; p.page != s.last {
		pages.Put(p.page)
	}
}

// timeline holds packets in the order that they are due, and equals in the order that they came.
type timeline struct {
	held []packet
	room []packet // the whole array, whose front has been taken
}

func (t *timeline) put(p packet) {
	if len(t.held) == cap(t.held) {
		if len(t.room) <= 2*len(t.held) {
			t.room = make([]packet, 2*len(t.held)+8)
		}
		t.held = t.room[:copy(t.room, t.held)]
		clear(t.room[len(t.held):])
	}
	place := len(t.held)
	if place > 0 && t.held[place-1].due > p.due {
		place = sort.Search(place, func(i int) bool { return t.held[i].due > p.due })
	}
	t.held = slices.Insert(t.held, place, p)
}

// next returns when the first packet is due.
func (t *timeline) next() time.Duration {
	if len(t.held) == 0 {
		return math.MaxInt64
	}
	return t.held[0].due
}

func (t *timeline) take() packet {
	p := t.held[0]
	t.held[0], t.held = packet{}, t.held[1:]
	return p
}

// roads has a timeline for each distance, so that a new packet belongs near the end of its own.
type roads []road

type road struct {
	delay time.Duration
	timeline
}

func (r *roads) of(delay time.Duration) *timeline {
	i := slices.IndexFunc(*r, func(known road) bool { return known.delay == delay })
	if i < 0 {
		i, *r = len(*r), append(*r, road{delay: delay})
	}
	return &(*r)[i].timeline
}

// first returns the timeline whose next packet is due first. There must be a road.
func (r roads) first() *timeline {
	first := &r[0].timeline
	for i := range r {
		if r[i].next() < first.next() {
			first = &r[i].timeline
		}
	}
	return first
}

// knownDelays is a cache of Geography.Delay, in which a lookup reads one line of memory.
type knownDelays [1 << 13]struct {
	peer  uint64
	delay time.Duration
}

func (k *knownDelays) to(peer netip.AddrPort, g *Geography) time.Duration {
	if k == nil || !peer.Addr().Is4() {
		return g.Delay(peer)
	}
	ip := peer.Addr().As4()
	name := uint64(binary.BigEndian.Uint32(ip[:]))<<16 | uint64(peer.Port())
	known := &k[(name>>16*97+name)%uint64(len(k))] // one machine's hosts lie together
	if known.peer != name {
		known.peer, known.delay = name, g.Delay(peer)
	}
	return known.delay
}

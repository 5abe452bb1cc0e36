package link

import (
	"sync"
	"sync/atomic"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/udp"
)

// parcel is an outbox whose packets a crew's senders must finish.
type parcel struct {
	datagrams []udp.Datagram
	seals     []seal // in the order of their datagrams
	bodies    []body
	sent      sync.WaitGroup
}

// seal is what one packet lacks: the parcel's next few bodies, and then its link's seal.
type seal struct {
	datagram, bodies int
	cipher           crypt.Cipher
	counter          uint64
	echoes           *echoes
}

// body is a cell's, and its place in a packet.
type body struct {
	cell.Loan
	at int
}

// echoes are the ends of a link's last packets, by counter. Whoever seals a packet notes its end.
type echoes [16]atomic.Uint64

func (e *echoes) of(counter uint64) *atomic.Uint64 { return &e[counter%uint64(len(e))] }

// apply seals a packet that has room for its tag.
func (s *seal) apply(packet []byte, nonce *crypt.Nonce) {
	text := packet[clearSize : len(packet)-crypt.TagSize]
	s.cipher.Seal(nonce, s.counter, text, text, packet[:clearSize])
	s.echoes.of(s.counter).Store(be.Uint64(packet[len(packet)-echoSize:]))
}

// pack adds cells and the seal to the packet that is to be posted next. With a crew, it only makes room for them.
func (l *Link) pack(packet []byte, cells *cell.FIFO) []byte {
	e, out := l.endpoint, &l.out
	s := seal{datagram: len(e.outbox), cipher: out.key.Cipher(), counter: out.counter, echoes: out.echoes}
	var p *parcel
	if e.crew != nil && l.detour == nil && e.outboxBy == nil {
		p = &e.crew.parcels[e.crew.next]
	}
	for c := range cells.All {
		if p == nil || c.Piece != 0 {
			packet = encode(packet, c)
			continue
		}
		packet = c.AppendHeader(packet)
		p.bodies = append(p.bodies, body{e.Cells.Lend(c), len(packet)})
		packet = packet[:len(packet)+c.Len()]
		s.bodies++
	}
	if packet = packet[:len(packet)+crypt.TagSize]; p == nil {
		s.apply(packet, &e.nonce)
	} else {
		p.seals = append(p.seals, s)
	}
	return packet
}

// sealer is the memory that one sender works in.
type sealer struct {
	nonce crypt.Nonce
	own   []udp.Datagram
}

// finish returns the packets of one of so many senders, ready to send.
func (s *sealer) finish(p *parcel, sender, senders int) []udp.Datagram {
	seals, bodies := p.seals, p.bodies
	s.own = s.own[:0]
	for i, d := range p.datagrams {
		addr := d.Addr.Addr().As16()
		own := int(scatter(be.Uint64(addr[8:])<<16|uint64(d.Addr.Port()))%uint32(senders)) == sender
		if own {
			s.own = append(s.own, d)
		}
		if len(seals) == 0 || seals[0].datagram != i {
			continue
		}
		if own {
			for _, b := range bodies[:seals[0].bodies] {
				b.CopyTo(d.Data[b.at:], &s.nonce)
			}
			seals[0].apply(d.Data, &s.nonce)
		}
		seals, bodies = seals[1:], bodies[seals[0].bodies:]
	}
	return s.own
}

// scatter is Fibonacci hashing. Collisions only leave more work to one core.
func scatter(n uint64) uint32 { return uint32(n * 0x9e3779b97f4a7c15 >> 32) }

package main

import "math/bits"

func mix(h, v uint64) uint64 {
	high, low := bits.Mul64(h^v^0x9e3779b97f4a7c15, 0xd6e8feb86659fd93)
	return (high ^ low) + bits.RotateLeft64(h, 17)
}

func flag64(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// naming gives each seat another number. Its index and values are one more than a seat, as in an entry.
type naming [seats + 1]uint8

func (m *naming) log(l entries) uint64 {
	for at := 0; l>>at != 0; at += 8 {
		l = l&^(3<<at) | entries(m[l>>at&3])<<at
	}
	return uint64(l)
}

func (m *naming) tip(t tip) uint64 { return uint64(t&^3) | uint64(m[t&3]) }

// unnamed is the part of a node that names no seat.
func (s *state) unnamed(i int) uint64 {
	n := &s.node[i]
	return uint64(n.term) | uint64(n.roster)<<8 | uint64(n.role)<<12 | uint64(n.stance)<<16 | uint64(s.faults[i])<<20 | flag64(n.voted)<<24 | flag64(n.done)<<25 |
		uint64(n.answers[0]+n.answers[1]+n.answers[2])<<26 | uint64(n.log.tip()>>2)<<34 | uint64(n.floors[1]>>2)<<48 | uint64(n.age)<<60 | flag64(n.leftOut != 0)<<62 | flag64(n.stayed)<<47
}

// fingerprint is never zero. It first numbers the seats by what their founders hold, so most states that differ only
// in the seats' names get the same.
func (c *check) fingerprint(s *state) uint64 {
	var keys [seats]uint64
	for seat := range seats {
		keys[seat] = s.unnamed(seat) | flag64(s.latest > 0 && s.moved[0].seat() == seat)<<63
	}
	var m naming
	for seat, o := range others {
		first := func(other int) uint64 {
			return flag64(keys[other] < keys[seat] || keys[other] == keys[seat] && other < seat)
		}
		m[seat+1] = uint8(1 + first(o[0]) + first(o[1]))
	}
	who := func(i int) uint64 { return uint64(joined(i))<<2 | uint64(m[s.seat(i)+1]) }
	sum := mix(m.log(s.saved), uint64(s.introduced)<<56|flag64(s.twice)<<62|flag64(s.undone)<<63)
	for i := range s.count() {
		n := &s.node[i]
		a, b := m.tip(n.floors[0]), m.tip(n.floors[1])
		named := min(a, b) | max(a, b)<<16 | uint64(m[n.leftOut])<<32 | who(i)<<34
		for seat, said := range n.answers {
			named |= uint64(said) << (32 + 8*m[seat+1])
		}
		sum += mix(mix(mix(1, s.unnamed(i)), named), m.log(n.log)|m.tip(n.heardOf)<<48)
	}
	for k, w := range s.wills[:s.latest] {
		sum = mix(sum, m.tip(s.moved[k])|m.tip(w.end)<<16|uint64(w.term)<<32|uint64(w.basis)<<40|flag64(w.released)<<48|flag64(w.lapsed)<<49|flag64(w.gone)<<50)
	}
	for _, r := range s.reigns {
		if sum = mix(sum, m.log(r.log)); r.log != 0 && c.memories {
			sum = mix(sum, who(int(r.node))<<8|uint64(r.roster))
		}
	}
	return max(1, sum)
}

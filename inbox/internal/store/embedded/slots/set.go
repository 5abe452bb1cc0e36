package slots

import "math/bits"

// set has a bit for each slot.
type set []uint64

func (s set) has(slot Slot) bool { return int(slot/64) < len(s) && s[slot/64]&(1<<(slot%64)) != 0 }

func (s *set) add(slot Slot) {
	for int(slot/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[slot/64] |= 1 << (slot % 64)
}

func (s set) remove(slot Slot) {
	if s.has(slot) {
		s[slot/64] &^= 1 << (slot % 64)
	}
}

func (s set) firstAbsent(from Slot) Slot {
	for ; int(from/64) < len(s); from += 64 - from%64 {
		if absent := ^s[from/64] >> (from % 64); absent != 0 {
			return from + Slot(bits.TrailingZeros64(absent))
		}
	}
	return from
}

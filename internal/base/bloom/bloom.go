// Package bloom remembers random values in fixed memory.
package bloom

import "encoding/binary"

// Filter is a Bloom filter. One of 1 MiB errs once in a hundred times after 800,000 values.
type Filter []byte

// Add remembers a value, which must look random. It never reports one as new twice, and
// ever more often reports a new one as old.
func (f Filter) Add(value [20]byte) (isNew bool) {
	for word := value[:]; len(word) > 0; word = word[4:] {
		bit := binary.BigEndian.Uint32(word) % uint32(8*len(f))
		isNew = isNew || f[bit/8]>>(bit%8)&1 == 0
		f[bit/8] |= 1 << (bit % 8)
	}
	return isNew
}

package directory

import "encoding/binary"

// tagCarries marks the addition to a descriptor that SetCarries makes.
const tagCarries = 1

// SetCarries says that the relay is full at this rate in bits a second, which is less than was measured. Zero says nothing.
// Unlike Bandwidth it does not limit the relay's next drill, which can so show that the trouble is over.
func (d *Descriptor) SetCarries(rate int64) {
	if rate > 0 {
		d.Additions = d.Additions.With(tagCarries, string(binary.BigEndian.AppendUint64(nil, uint64(rate))))
	}
}

// Carries returns what SetCarries was given, or 0.
func (d Descriptor) Carries() int64 {
	for tag, value := range d.Additions.All() {
		if tag == tagCarries && len(value) >= 8 {
			return max(0, int64(binary.BigEndian.Uint64([]byte(value))))
		}
	}
	return 0
}

package onion

import (
	"slices"

	"lanternpost/internal/base/keys"
)

// MaxLegs is the most middles that a circuit has at a time.
const MaxLegs = 4

// Label returns the byte that the entry puts in front of a leg's cells for the client.
func (l Leg) Label() byte { return l.Slot | byte(l.Generation)<<2 }

// LabelSlot returns the slot in a Label.
func LabelSlot(label byte) int { return int(label % MaxLegs) }

// Extend is what an entry is told: a middle, and something sealed for it.
type Extend struct {
	Leg
	Share uint16 // per mille
	// Again says that the circuit is open at its exit.
	Again  bool
	Epoch  uint64
	Middle keys.ID
	Create []byte
}

const extendSize = 6 + 8 + 32 + CreateSize

// Encode returns the body of an Extend cell.
func (x *Extend) Encode() []byte {
	head := append(be.AppendUint16(be.AppendUint16([]byte{x.Slot}, x.Generation), x.Share), flag(x.Again, againFlag))
	return slices.Concat(be.AppendUint64(head, x.Epoch), x.Middle[:], x.Create)
}

// ParseExtend is the inverse of Encode. The result refers to body.
func ParseExtend(body []byte) (Extend, error) {
	if !hasSize(body, extendSize) || body[0] >= MaxLegs || body[5] > againFlag {
		return Extend{}, ErrMalformed
	}
	return Extend{Leg{body[0], be.Uint16(body[1:])}, be.Uint16(body[3:]), body[5] != 0, be.Uint64(body[6:]), keys.ID(body[14:]), body[46:]}, nil
}

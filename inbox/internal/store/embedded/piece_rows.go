package embedded

import (
	"encoding/binary"
	"fmt"
	"slices"

	"lanternpost/inbox/internal/store/embedded/slots"
	"lanternpost/internal/base/kv"
)

// A piece that fills a slot or more has two rows in place of its own. Its pointer is under its key and a zero.
// Its owner is under ownerTable and its highest slot, and tells which slots are held, and by what.
// Earlier releases cannot write a table for a key that starts with 255, so with that they would hang before they refused the store.
const ownerTable = 0

var errPieceRow = fmt.Errorf("%w: the row of a piece is malformed", kv.ErrDamaged)

func isPointerKey(key []byte) bool {
	return len(key) == kv.PieceKeyBytes+1 && key[0] == kv.PieceTable && key[kv.PieceKeyBytes] == 0
}

func goesInSlots(pair kv.Pair) bool {
	return kv.IsPieceKey(pair.Key) && len(pair.Value) >= slots.Size && len(pair.Value) <= kv.PieceBytes
}

func pointerKey(key []byte) []byte { return append(slices.Clip(key), 0) }

func ownerKey(highest slots.Slot) []byte {
	return binary.BigEndian.AppendUint32([]byte{ownerTable}, uint32(highest))
}

// pastPointer moves a bound that would part a key from its pointer.
func pastPointer(bound []byte) []byte {
	if isPointerKey(bound) {
		return pointerKey(bound)
	}
	return bound
}

// pieceRow is a pointer or an owner.
type pieceRow struct {
	sum   uint32 // of what is in the slots
	slots []slots.Slot
	rest  []byte // a pointer has what fills no slot, and an owner the piece's key
}

func (r pieceRow) encode() []byte {
	row := append(binary.BigEndian.AppendUint32(make([]byte, 0, 5+4*len(r.slots)+len(r.rest)), r.sum), byte(len(r.slots)))
	for _, slot := range r.slots {
		row = binary.BigEndian.AppendUint32(row, uint32(slot))
	}
	return append(row, r.rest...)
}

// parsePieceRow returns a row that shares b's memory.
func parsePieceRow(b []byte) (r pieceRow, _ error) {
	if len(b) < 5 || b[4] == 0 || b[4] > kv.PieceBytes/slots.Size || len(b) < 5+4*int(b[4]) {
		return r, errPieceRow
	}
	r = pieceRow{binary.BigEndian.Uint32(b), make([]slots.Slot, b[4]), b[5+4*int(b[4]):]}
	for i := range r.slots {
		r.slots[i] = slots.Slot(binary.BigEndian.Uint32(b[5+4*i:]))
	}
	return r, nil
}

// writes returns both rows of a pointer.
func (r pieceRow) writes(key []byte) []kv.Pair {
	return []kv.Pair{{Key: pointerKey(key), Value: r.encode()}, {Key: r.ownerKey(), Value: pieceRow{r.sum, r.slots, key}.encode()}}
}

func (r pieceRow) ownerKey() []byte { return ownerKey(slices.Max(r.slots)) }

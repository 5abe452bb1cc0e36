package consensus

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
)

// ErrWrongBase means that a difference was made from another document.
var ErrWrongBase = errors.New("consensus difference is for another document")

// A difference has one byte of these for each relay of its base. The lowest
// three bits stand for the relay's numbers.
const (
	changedKey = 1 << (3 + iota)
	changedPlace
	removed
)

// Diff encodes target as its difference from base, which may be any document.
func Diff(base, target *Document) []byte { return TrailOf(base).Follow(base, target).Diff(target) }

// Diff encodes the document that a trail has been followed to, as its difference from the trail's base.
func (t Trail) Diff(target *Document) []byte {
	changes, kept := make([]byte, len(t.lines)), make([]bool, len(target.Relays))
	var values, added []byte
	for i, line := range t.lines {
		if changes[i] = line.changes; line.changes == removed {
			continue
		}
		now := &target.Relays[line.index]
		kept[line.index] = true
		for bit, n := range now.numbers() {
			if delta := int32(*n) - int32(t.numbers[i][bit]); delta != 0 {
				changes[i] |= 1 << bit
				values = appendNumber(values, uint32(delta<<1^delta>>31))
			}
		}
		if line.changes&changedKey != 0 {
			values = append(values, now.OnionKey[:]...)
		}
		if line.changes&changedPlace != 0 {
			values = appendPlace(values, now)
		}
	}
	count := 0
	for i := range target.Relays {
		if !kept[i] {
			added = appendRelay(added, &target.Relays[i])
			count++
		}
	}

	out := bytes.NewBuffer(append([]byte{frameVersion}, t.hash[:]...))
	// Neither a valid level nor writing to memory can fail. Flushing gives each part its own code table.
	compressor, _ := flate.NewWriter(out, flate.DefaultCompression)
	for _, part := range [][]byte{target.appendHead(nil), changes, values, target.appendTail(append(appendNumber(nil, count), added...), t.handovers)} {
		_, _ = compressor.Write(part)
		_ = compressor.Flush()
	}
	_ = compressor.Close()
	return out.Bytes()
}

// ApplyDiff returns the valid document that a difference makes of base. It
// does not check signatures.
func ApplyDiff(base *Document, diff []byte) (*Document, error) {
	r := reader{rest: diff}
	r.version(frameVersion)
	hash := Hash(r.take(len(Hash{})))
	if r.err != nil {
		return nil, r.err
	}
	if hash != base.Hash() {
		return nil, ErrWrongBase
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(r.rest)), MaxEncodedSize+1))
	if err != nil || len(plain) > MaxEncodedSize {
		return nil, malformed("difference is damaged or over %d bytes", MaxEncodedSize)
	}

	r = reader{rest: plain}
	d := r.head()
	kept := make([]Relay, 0, len(base.Relays)+len(base.Relays)/32) // with room for the usual arrivals
	for i, change := range r.take(len(base.Relays)) {
		if change&removed == 0 {
			kept = append(kept, base.Relays[i])
			r.change(&kept[len(kept)-1], change)
		}
	}
	d.Relays = append(kept, r.relays()...)
	SortRelays(d.Relays)
	return r.finish(d, base.Handovers)
}

func (r *reader) change(relay *Relay, change byte) {
	for bit, n := range relay.numbers() {
		if change&(1<<bit) != 0 {
			zigzag := r.number(2 * MaxWeight)
			*n += zigzag>>1 ^ -(zigzag & 1)
		}
	}
	if change&changedKey != 0 {
		copy(relay.OnionKey[:], r.take(32))
	}
	if change&changedPlace != 0 {
		r.place(relay)
	}
}

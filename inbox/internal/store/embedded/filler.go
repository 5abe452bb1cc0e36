package embedded

import (
	"bytes"
	"strings"
)

// A log is written over filler that has been synced ahead of it. A power cut leaves each sector of a write
// either new or as it was, so a torn record shows filler, and a damaged one does not. That tells them apart
// if the witness's file is lost, and spares the log's sync a change of the file's length.
const (
	// fillerWord has no byte that is a kind of chunk.
	fillerWord  = "(unused)"
	sectorBytes = 512
	// A log gets three times its length in filler, within these bounds.
	leastFiller, mostFiller = 2 << 10, 1 << 20
)

var filler = []byte(strings.Repeat(fillerWord, blockBytes/len(fillerWord)+1))

// fillerAt returns up to a block of the filler from an offset on.
func fillerAt(offset int64, size int) []byte {
	return filler[offset%int64(len(fillerWord)):][:min(size, blockBytes)]
}

func isFiller(offset int64, b []byte) bool { return bytes.Equal(b, fillerAt(offset, len(b))) }

// trimFiller returns rest, which is a file from an offset on, without the filler at its end.
func trimFiller(offset int64, rest []byte) []byte {
	for len(rest) > 0 && isFiller(offset+int64(len(rest))-1, rest[len(rest)-1:]) {
		rest = rest[:len(rest)-1]
	}
	return rest
}

// showsFiller reports whether one of the sectors that hold the first size bytes of rest has not been written.
func showsFiller(offset int64, rest []byte, size int) bool {
	for at := 0; at < min(size, len(rest)); {
		end := min(len(rest), at+sectorBytes-int((offset+int64(at))%sectorBytes))
		if isFiller(offset+int64(at), rest[at:end]) && (end < len(rest) || (offset+int64(end))%sectorBytes == 0) {
			return true
		}
		at = end
	}
	return false
}

// fillAhead does what the disk allows.
func (f *vitalFile) fillAhead(length int64) {
	end := length + min(max(3*length, leastFiller), mostFiller)
	if end -= end % sectorBytes; f.disk.need(tableFloor+end-length) != nil {
		return
	}
	for at := length; at < end; at += blockBytes { // after larger writes, Linux takes longer over each small one
		n, err := f.WriteAt(fillerAt(at, int(end-at)), at)
		if f.grewTo(at + int64(n)); err != nil {
			return
		}
	}
	f.filled = end
}

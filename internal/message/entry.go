package message

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// Entry is a text or a file that an inbox has had. A text's Number is that of its first saving.
type Entry struct {
	Item
	// Was is a second print, which only what an earlier release saved can have. The inbox may know nothing else of such a thing, and
	// Print is then zero. A text's is that of its MessageItem. A file's is the second half of its print, behind zeros.
	Was Print
	// Unsure says that it may be only a place which an earlier release skipped after a loss.
	Unsure bool
}

// The bits of an entry's first byte.
const (
	entryIsFile = 1 << iota
	entryHasPrint
	entryHasWas
	entryIsUnsure
	entryBits = iota
)

// entriesPerFrame keeps a frame within what every release can skip.
const entriesPerFrame = maxOtherSize / (1 + binary.MaxVarintLen64 + 2*len(Print{}))

// AppendTo appends the entry's bytes.
func (e Entry) AppendTo(raw []byte) []byte {
	var bits byte
	for bit, set := range [entryBits]bool{e.Kind == ItemFile, e.Print != Print{}, e.Was != Print{}, e.Unsure} {
		if set {
			bits |= 1 << bit
		}
	}
	raw = binary.AppendUvarint(append(raw, bits), e.Number)
	if bits&entryHasPrint != 0 {
		raw = append(raw, e.Print[:]...)
	}
	if bits&entryHasWas != 0 {
		raw = append(raw, e.Was[:]...)
	}
	return raw
}

var errBadEntry = fmt.Errorf("%w: an entry of the inbox's list is malformed", ErrProtocol)

// AppendEntries appends those that AppendTo has written to raw.
func AppendEntries(entries []Entry, raw []byte) ([]Entry, error) {
	for len(raw) > 0 {
		bits := raw[0]
		number, size := binary.Uvarint(raw[1:])
		if size <= 0 || bits>>entryBits != 0 {
			return entries, errBadEntry
		}
		e := Entry{Item: Item{Kind: ItemMessage, Number: number}, Unsure: bits&entryIsUnsure != 0}
		if raw = raw[1+size:]; bits&entryIsFile != 0 {
			e.Kind = ItemFile
		}
		for i, to := range [...]*Print{&e.Print, &e.Was} {
			if bits&(entryHasPrint<<i) == 0 {
				continue
			} else if len(raw) < len(to) {
				return entries, errBadEntry
			}
			raw = raw[copy(to[:], raw):]
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// AppendEntryFrames appends as many frames of a kind, which is KindSaved or KindEntries, as some entries take.
func AppendEntryFrames(frames []Frame, kind Kind, entries []Entry) []Frame {
	for part := range slices.Chunk(entries, entriesPerFrame) {
		raw := make([]byte, 0, len(part)*(4+len(Print{})))
		for _, entry := range part {
			raw = entry.AppendTo(raw)
		}
		frames = append(frames, Frame{Kind: kind, Payload: raw})
	}
	return frames
}

// AppendReceipt appends a receipt, after the entries of its messages. The last is usually only a print, which the receipt then
// holds itself. A lone message's answer thus leaves room in the shortest cell for the exit's acknowledgement.
func AppendReceipt(frames []Frame, receipt Position, entries []Entry) []Frame {
	var additions Additions
	if last := len(entries) - 1; last >= 0 && entries[last] == receiptEntry(receipt, entries[last].Print) {
		additions, entries = additions.WithPrint(entries[last].Print), entries[:last]
	}
	return append(AppendEntryFrames(frames, KindSaved, entries), Frame{Kind: KindReceipt, Fields: receipt, Payload: additions})
}

// parseReceipt appends the entry that a receipt holds, if any, to those that came before it.
func parseReceipt(entries []Entry, body []byte) (Position, []Entry, error) {
	receipt, additions, err := DecodeWithAdditions[Position](body)
	if err != nil || additions.Get(tagPrint) == nil {
		return receipt, entries, err
	}
	fingerprint, err := additions.Print()
	return receipt, append(entries, receiptEntry(receipt, fingerprint)), err
}

func receiptEntry(receipt Position, fingerprint Print) Entry {
	return Entry{Item: Item{ItemMessage, receipt.Number, fingerprint}}
}

package store

import (
	"bytes"
	"slices"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Format 3 did not record which upload made a file. So damage to one file lets each upload that may have made it be
// sent again, and a comparison then tells the damaged file's repeat from its neighbours'.

// likeness stands for a damaged file's name and size, and outlasts the file.
type likeness [4]byte

func (t *txn) likenessOf(s *stream, name []byte, size int64) likeness {
	digest := digestUnder(string(s.alias[:]), 'l', keyBuilder(nil).number(uint64(size)), name)
	return likeness(digest[:])
}

// suspect notes that an old upload may have made a damaged file.
func (r *closedRecord) suspect(file likeness) {
	if !slices.Contains(r.Suspects, file) {
		r.Suspects = append(r.Suspects, file)
	}
}

// identifyRepeat compares the whole repeat of an old upload with the stream's old files. It returns the upload's
// record, which is Spoilt only if the repeat is to be saved, and has Held if the file that the upload made is there.
func (t *txn) identifyRepeat(s *stream, id message.AttachmentID, upload *uploadRecord, closed closedRecord) closedRecord {
	suspects := closed.Suspects
	closed.Suspects = nil
	for _, held := range t.oldFilesLike(s, upload) {
		if agrees, whole := t.compareFiles(held.content, upload.content); agrees && whole {
			held.Upload, held.Spoilt = id, held.GivenUp
			t.save(logKey(held.place), &held.entryRecord)
			closed.Linked, closed.Held, closed.Spoilt = true, held.place, held.GivenUp
			return closed
		} else if agrees {
			closed.Held = held.place
		}
	}
	// One that is like a damaged file which has gone may be its only copy.
	closed.Spoilt = closed.Held != 0 || len(suspects) == 0 || slices.Contains(suspects, t.likenessOf(s, upload.Name, upload.Size))
	return closed
}

// oldFilesLike returns those that have an upload's name and size. It passes over rows that cannot be read.
func (t *txn) oldFilesLike(s *stream, upload *uploadRecord) (like []heldEntry) {
	for places := t.placesOf(s, 0, All-1, deleteStep); len(places) > 0; places = t.placesOf(s, places[len(places)-1], All-1, deleteStep) {
		for _, place := range places {
			entry, damage := decode[entryRecord](t.readUnlessDamaged(logKey(place)))
			if damage == nil && entry.Stream == s.id && entry.isOldFile() && entry.Size == upload.Size && bytes.Equal(entry.Tail, upload.Name) {
				like = append(like, heldEntry{entry, place})
			}
		}
	}
	return like
}

// compareFiles reports whether a repeat agrees with every piece of a held file that can be read, and whether all can.
func (t *txn) compareFiles(held, repeat content) (agrees, whole bool) {
	whole = true
	for index := range message.Chunks(held.Size) {
		if piece := t.readUnlessDamaged(pieceKey(held.Body, index)); len(piece) == 0 {
			whole = false
		} else if !bytes.Equal(piece, t.get(pieceKey(repeat.Body, index))) {
			return false, false
		}
	}
	return true, whole
}

// readUnlessDamaged is get, but damage does not undo the transaction.
func (t *txn) readUnlessDamaged(k key) []byte {
	if at, found := t.written[string(k)]; found {
		return t.writes[at].Value
	}
	value, err := t.snapshot.get(k)
	t.note(kv.UnlessLasting(err))
	return value
}

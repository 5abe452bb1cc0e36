package store

import (
	"slices"

	"lanternpost/internal/message"
)

// sparedFiles are finished attachments, each as its place and its ID, that have left their stream's
// trail while they were still among its last. The trail also has uploads that were removed, and
// an upgrade fills it in no order.
type sparedFiles []message.Position

func (r *sparedFiles) fields(c *codec) {
	for i := 0; i < len(*r) || c.reading && len(c.data) > 0 && !c.damaged; i++ {
		if c.reading {
			*r = append(*r, message.Position{})
		}
		c.positions(&(*r)[i])
	}
}

// isRecentFile reports whether a place is among those whose retries are sure to be recognised.
func (s *stream) isRecentFile(place uint64) bool {
	return place != 0 && place+remembered > s.LastFile.Number
}

// files returns the trail of a stream's uploads that have ended.
func (t *txn) files(s *stream) openTrail {
	return openTrail{&s.Files, fileTrail, t, s.alias, func(_ uint64, attachment []byte) {
		closed, _ := load[closedRecord](t, closedKey(s.alias, [16]byte(attachment)))
		t.spareRecentFiles(s, message.Position{Number: closed.Place, Hash: message.Hash(attachment)})
	}}
}

// spareRecentFiles forgets the uploads that leave the trail, and those spared before, unless they are recent.
func (t *txn) spareRecentFiles(s *stream, leaving ...message.Position) {
	spared, stored := load[sparedFiles](t, sparedKey(s.alias))
	spared = slices.DeleteFunc(append(spared, leaving...), func(file message.Position) bool {
		if !s.isRecentFile(file.Number) {
			t.delete(closedKey(s.alias, file.Hash))
			t.remember(-rowCost)
		}
		return !s.isRecentFile(file.Number)
	})
	if len(spared) > 0 {
		t.save(sparedKey(s.alias), &spared)
	} else if stored {
		t.delete(sparedKey(s.alias))
	}
}

// forgetFiles forgets every upload of a stream that is being forgotten itself.
func (t *txn) forgetFiles(s *stream) {
	s.LastFile.Number += remembered // so that none is recent
	t.spareRecentFiles(s)
	t.files(s).restart(0)
}

// sealOf returns the seal of a finished attachment.
func (t *txn) sealOf(s *stream, closed closedRecord) message.Print {
	digest := t.seals.digest(tableClosed, s.id, closed.Hash)
	return message.Print(digest[:])
}

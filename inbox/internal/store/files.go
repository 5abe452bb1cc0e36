package store

import (
	"bytes"
	"slices"

	"lanternpost/internal/message"
)

// sparedFiles are finished attachments, each as its number and its ID, that have left their stream's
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

// isRecentFile reports whether a file's number is among those whose records are sure to be kept.
func (s *stream) isRecentFile(number uint64) bool {
	return number != 0 && number+remembered > s.LastFile.Number
}

// files returns the trail of a stream's uploads that have ended.
func (t *txn) files(s *stream) openTrail {
	return openTrail{&s.Files, fileTrail, t, s.alias, func(_ uint64, attachment []byte) {
		closed, _ := load[closedRecord](t, closedKey(s.alias, [16]byte(attachment)))
		t.spareRecentFiles(s, message.Position{Number: closed.Number, Hash: message.Hash(attachment)})
	}}
}

// spareRecentFiles retires the uploads that leave the trail, and those spared before, unless they are recent.
func (t *txn) spareRecentFiles(s *stream, leaving ...message.Position) {
	spared, stored := load[sparedFiles](t, sparedKey(s.alias))
	spared = slices.DeleteFunc(append(spared, leaving...), func(file message.Position) bool {
		if !s.isRecentFile(file.Number) {
			t.retireFile(s, file.Hash)
		}
		return !s.isRecentFile(file.Number)
	})
	if len(spared) > 0 {
		t.save(sparedKey(s.alias), &spared)
	} else if stored {
		t.delete(sparedKey(s.alias))
	}
}

// retireFile archives an upload that is no longer recent. While its file is held, the record stays, since a repeat may have to mend that.
func (t *txn) retireFile(s *stream, attachment [16]byte) {
	k := closedKey(s.alias, attachment)
	closed, found := load[closedRecord](t, k)
	if !found { // one that has begun again is in the trail once for each of its ends
		return
	}
	if t.archiveUpload(s, attachment, closed); closed.Held != 0 && !s.ending {
		closed.Retired = true
		t.save(k, &closed)
		return
	}
	t.delete(k)
	t.remember(-rowCost)
}

func (t *txn) archivedUploadKey(s *stream, attachment [16]byte) key {
	return archiveKey(s, archivedUploads).id(t.seals.encipher(attachment))
}

// archiveUpload keeps a row for a file unless it is spoilt.
func (t *txn) archiveUpload(s *stream, attachment [16]byte, closed closedRecord) {
	k, row := t.archivedUploadKey(s, attachment), []byte(nil)
	if closed.Number != 0 && !closed.Spoilt && !s.ending && !t.Upgrading { // an upgrade has yet to empty a table with the archive's letter
		row = encode(&closedRecord{Number: closed.Number, Hash: closed.Hash})
	}
	if stored := t.get(k); !bytes.Equal(stored, row) {
		t.remember(archiveCost(archivedUploads, row) - archiveCost(archivedUploads, stored))
		t.put(k, row)
	}
}

// endedUpload returns what recognises an upload's retry, however old.
func (t *txn) endedUpload(s *stream, attachment [16]byte) (closedRecord, bool) {
	closed, found := load[closedRecord](t, closedKey(s.alias, attachment))
	if found || s.Files.forgotten() == 0 {
		return closed, found
	} else if closed, found = load[closedRecord](t, t.archivedUploadKey(s, attachment)); found {
		closed.Linked = true
		return closed, true
	}
	old := t.fromArchive(s, archivedFiles, t.archivedName(s, t.seals.printStartOf(attachment)))
	return closedRecord{Number: old.Number, Hash: old.Content, Linked: true}, old.Number != 0
}

// forgetFiles forgets every upload of a stream that is being forgotten itself.
func (t *txn) forgetFiles(s *stream) {
	s.LastFile.Number += remembered // so that none is recent
	t.spareRecentFiles(s)
	t.files(s).restart(0)
}

// printStart is the first half of a file's fingerprint. It needs only the attachment's ID, so a search reads few rows.
type printStart [len(message.Print{}) / 2]byte

func (n *names) printStartOf(attachment [16]byte) printStart {
	enciphered := n.encipher(attachment)
	return printStart(enciphered[:])
}

// archivedName is what an earlier format archived a file under.
func (t *txn) archivedName(s *stream, start printStart) [16]byte {
	var padded [16]byte
	copy(padded[:], start[:])
	return t.names.digest(tableArchive, s.id, padded)
}

// filePrint returns the fingerprint of a finished attachment. The second half covers its content. Its key
// outlasts the store, and no source has it, so a seized state confirms no guess at a file.
func (n *names) filePrint(id message.StreamID, attachment [16]byte, last message.Hash) message.Print {
	return n.printFrom(id, n.printStartOf(attachment), last)
}

func (n *names) printFrom(id message.StreamID, start printStart, last message.Hash) (whole message.Print) {
	digest := n.digest(tableClosed, id, last)
	copy(whole[copy(whole[:], start[:]):], digest[:])
	return whole
}

// findFiles returns the fingerprints of those files among some items that a stream has. A file
// that was sent again has another number in each copy of the store, so numbers count for nothing.
func (t *txn) findFiles(s *stream, items []message.Item) map[message.Print]bool {
	wanted := map[printStart]bool{}
	for _, item := range items {
		if item.Kind == message.ItemFile {
			wanted[printStart(item.Print[:])] = true
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	ended, _ := load[sparedFiles](t, sparedKey(s.alias))
	for trail, number := t.files(s), s.Files.forgotten()+1; number <= s.Files.Count; number++ {
		ended = append(ended, trail.position(number))
	}
	found := map[message.Print]bool{}
	for start := range wanted { // a repeat makes an old file recent for its source
		if s.Files.forgotten() == 0 {
			break
		} else if old := t.fromArchive(s, archivedFiles, t.archivedName(s, start)); old.Number != 0 {
			found[t.seals.printFrom(s.id, start, old.Content)] = true
		} else if held := t.fromArchive(s, retiredFiles, t.archivedName(s, start)); held.Number != 0 {
			ended = append(ended, message.Position{Hash: held.Content})
		}
		for _, k := range t.keysUnder(append(archiveKey(s, archivedUploads), start[:]...)) {
			ended = append(ended, message.Position{Hash: t.seals.decipher(lastID(k))})
		}
	}
	for _, file := range ended {
		if !wanted[t.seals.printStartOf(file.Hash)] {
			continue
		} else if closed, _ := t.endedUpload(s, file.Hash); closed.Number != 0 && !closed.Spoilt {
			found[t.seals.filePrint(s.id, file.Hash, closed.Hash)] = true
		}
	}
	return found
}

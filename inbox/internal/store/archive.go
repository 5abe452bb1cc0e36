package store

import "slices"

// A forgotten key looks like a new one. So what would otherwise arrive twice is not forgotten
// while its stream lasts. It leaves its trail for the stream's archive, where it takes far less room.
//
// Texts and uploads have a row each. Replies' keys are in a tree of rows, where an item is in the first row that had room, on the path that its name spells.

const (
	archiveRow      = 48 // items
	archiveBranches = 8
	archivedSize    = 32
	uploadCost      = 64

	// The kinds of a stream's rows.
	archivedKeys     = 'k' // path → archiveRecord
	archivedKeyCount = 'n' // → numberRecord
	archivedTexts    = 't' // enciphered ID → numberRecord
	archivedOldTexts = 'o' // → oldTexts
	archivedUploads  = 'u' // attachment, enciphered as for its print → closedRecord
	archivedFiles    = 'f' // path → archiveRecord, from before format 7
	retiredFiles     = 'r' // likewise, whose Content is the ID of an attachment that was still held
)

// archived is what is left of a reply's key or of an upload.
type archived struct {
	name    [10]byte // the start of a keyed digest, so that nobody can choose its path
	Number  uint64
	Content [16]byte
}

type archiveRecord []archived

func (r *archiveRecord) fields(c *codec) {
	list(c, (*[]archived)(r), func(item *archived) {
		number := keyBuilder(nil).number(item.Number)
		c.array(item.name[:])
		c.array(number[2:])
		c.array(item.Content[:])
		item.Number = lastNumber(number)
	})
}

func archiveKey(s *stream, kind byte) keyBuilder { return in(tableArchive).id(s.alias).byte(kind) }

// seek returns the row that has a name, or else would take it, and where in that it is, or -1.
func (t *txn) seek(s *stream, kind byte, name [10]byte) (k key, row archiveRecord, at int) {
	k = archiveKey(s, kind)
	for depth := 0; ; depth++ {
		row, _ = load[archiveRecord](t, k)
		if at = slices.IndexFunc(row, func(item archived) bool { return item.name == name }); at >= 0 || len(row) < archiveRow {
			return k, row, at
		}
		k = append(slices.Clip(k), name[depth%len(name)]%archiveBranches)
	}
}

// fromArchive returns an item whose Number is 0 if there is none.
func (t *txn) fromArchive(s *stream, kind byte, digest [16]byte) archived {
	if _, row, at := t.seek(s, kind, [10]byte(digest[:])); at >= 0 {
		return row[at]
	}
	return archived{}
}

func (t *txn) archive(s *stream, kind byte, digest [16]byte, number uint64, content [16]byte) {
	item := archived{[10]byte(digest[:]), number, content}
	if k, row, at := t.seek(s, kind, item.name); at < 0 {
		t.saveRemembered(k, new(append(row, item)))
		t.remember(archivedSize)
	}
}

// saveRemembered counts a row as it is first saved.
func (t *txn) saveRemembered(k key, r record) {
	if t.get(k) == nil {
		t.remember(rowCost)
	}
	t.save(k, r)
}

func (t *txn) deleteRemembered(k key) {
	if t.get(k) != nil {
		t.delete(k)
		t.remember(-rowCost)
	}
}

func (t *txn) archiveReplyKey(s *stream, digest [16]byte, used keyRecord) {
	t.archive(s, archivedKeys, digest, used.Number, used.Content)
	count, _ := load[numberRecord](t, archiveKey(s, archivedKeyCount))
	t.saveRemembered(archiveKey(s, archivedKeyCount), &numberRecord{count.Number + 1})
}

// keysForgotten returns at most how many of a stream's keys are not recognised any more.
func (t *txn) keysForgotten(s *stream) uint64 {
	old := s.keysPastTrail()
	if old == 0 {
		return 0
	}
	count, _ := load[numberRecord](t, archiveKey(s, archivedKeyCount))
	return old - min(old, count.Number)
}

// archiveCost returns what a row counts for.
func archiveCost(kind byte, row []byte) int64 {
	switch {
	case row == nil:
		return 0
	case kind == archivedTexts:
		return textCost
	case kind == archivedUploads:
		return uploadCost
	}
	return rowCost + int64(len(row))/archivedSize*archivedSize
}

// unarchive deletes a row.
func (t *txn) unarchive(s *stream, k key) {
	t.remember(-archiveCost(k[len(archiveKey(s, 0))-1], t.get(k)))
	t.delete(k)
}

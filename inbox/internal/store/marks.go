package store

import (
	"bytes"

	"lanternpost/internal/message"
)

// Each change that a source relies on comes with a new mark that nobody can guess,
// and the source shows its marks in every transaction. A copy of the store that has them has those changes.

const (
	// marksKept is how many of a stream's last marks are sure to be known.
	marksKept = 4096
	// markPage is how many marks share a row.
	markPage = 16
	// maxDroppedPages bounds the work of one transaction, since replies can add any number of marks.
	maxDroppedPages = 64
	// maxSpared is the most marks that a stream keeps apart from its pages.
	maxSpared = 2 * message.MaxMarks

	markRandom = len(message.Mark{}.Random)
	markCost   = int64(markRandom + rowCost/markPage)
)

// streamMarks is what a stream's record keeps of its marks. The newest are in the record, which is
// written anyway, so most marks cost no row. Those before are in pages.
type streamMarks struct {
	Count   uint64
	Dropped uint64          // how many of the first pages are gone
	Tail    []byte          // the random parts of the last page, which may be full
	Spared  message.MarkSet // what the source may still show, however old it gets

	fresh bool // this transaction has made the newest
}

func (r *streamMarks) any() bool { return r.Count > 0 }

// pageOf returns which page has the mark with a count.
func pageOf(count uint64) uint64 { return (max(count, 1) - 1) / markPage }

func markPageKey(a alias, page uint64) key { return in(tableMark).id(a).number(page) }

func (r *streamMarks) fields(c *codec) {
	numbers(c, &r.Count, &r.Dropped)
	c.slice(&r.Tail, int(r.Count-pageOf(r.Count)*markPage)*markRandom)
	count, spared := uint8(r.Spared.Len()), []byte(r.Spared)
	c.byte(&count)
	if c.slice(&spared, int(count)*message.MarkSize); c.reading {
		r.Spared = message.MarkSet(spared)
		c.damaged = c.damaged || r.Dropped > pageOf(r.Count) || r.Count == 0 && count > 0
	}
}

// newestMark returns the mark that stands for all that a stream has had.
func (s *stream) newestMark() message.Mark {
	mark := message.Mark{Count: s.Marks.Count}
	copy(mark.Random[:], s.Marks.Tail[max(0, len(s.Marks.Tail)-markRandom):])
	return mark
}

// tally counts what the newest mark covers.
func (s *stream) tally() message.Tally {
	return message.Tally{LastMessage: s.Messages.Count, Messages: s.Messages.Count - s.Answers.Skipped, Files: s.LastFile.Number}
}

func (s *stream) standing() message.Standing {
	return message.Standing{Mark: s.newestMark(), Tally: s.tally()}
}

// mark gives a stream a new mark, for a change that its source will rely on. One serves a whole transaction.
func (t *txn) mark(s *stream) {
	m := &s.Marks
	if m.fresh {
		return
	}
	next := t.sealed(s, s.newestMark().Next(), t.season())
	if len(m.Tail) == markPage*markRandom {
		t.put(markPageKey(s.alias, pageOf(m.Count)), m.Tail)
		m.Tail = nil
	}
	m.Count, m.Tail, m.fresh = next.Count, append(m.Tail, next.Random[:]...), true
	t.remember(markCost)
}

// markUnmarked gives its first mark to a stream that has had something before there were marks. It stands for
// the stream as the upgrade found it, so every backup since gives the same, and any change needs another.
func (t *txn) markUnmarked(s *stream) {
	if m := &s.Marks; !m.any() && max(s.Messages.Count, s.Replies.Count, s.LastFile.Number) > 0 {
		if t.mark(s); t.wasUpgraded() {
			first := t.seals.digest(tableMark, s.id, t.Upgrade)
			m.Tail, m.fresh = first[:markRandom], false
		}
	}
}

// knows reports whether a stream has all of some marks. It never has message.OldMark, which only a batch can show.
func (t *txn) knows(s *stream, marks message.MarkSet) bool {
	all := true
	for mark := range marks.All() {
		all = t.hasMark(s, mark) && all // so that all their pages are read together
	}
	return all
}

func (t *txn) hasMark(s *stream, mark message.Mark) bool {
	m := &s.Marks
	if m.Spared.Has(mark) {
		return true
	} else if mark.Count == 0 || mark.Count > m.Count || m.hasDropped(mark) {
		return false
	}
	return bytes.HasPrefix(t.markAt(s, mark.Count), mark.Random[:])
}

// markAt returns the page of a mark that a stream has kept, from that mark on.
func (t *txn) markAt(s *stream, count uint64) []byte {
	page := s.Marks.Tail
	if pageOf(count) < pageOf(s.Marks.Count) {
		page = t.get(markPageKey(s.alias, pageOf(count)))
	}
	return page[min(len(page), int((count-1)%markPage)*markRandom):]
}

// hasDropped reports whether a mark is too old for the pages to say anything of it.
func (r *streamMarks) hasDropped(mark message.Mark) bool {
	return mark.Count > 0 && pageOf(mark.Count) < r.Dropped
}

// ageMarks drops old marks, but for those of the last hello, and those of a batch whose answer may never arrive.
// Only a source that has moved on, by sending or keeping, has reason to store its state. So no number of replies can age the marks of another.
func (t *txn) ageMarks(s *stream, batch Batch, movedOn bool) {
	m, shown := &s.Marks, batch.Shown.Without(oldMarkAlone)
	spared := m.Spared
	if batch.First && shown != "" {
		spared = shown
		for mark := range m.Spared.All() {
			if !movedOn && m.hasDropped(mark) { // the newest of these may be in the stored state still
				spared = shown.With(message.SetOf(mark))
			}
		}
	}
	if old := min(m.Dropped+maxDroppedPages, (max(m.Count, marksKept)-marksKept)/markPage); movedOn {
		t.dropMarkPages(s, old)
	} else if len(batch.Messages) > 0 { // perhaps a dead connection's, whose source has had later marks by another
		t.dropMarkPages(s, min(old, m.pagesPassedBy(shown)))
	}
	for mark := range shown.All() {
		if m.hasDropped(mark) && spared.Len() < maxSpared {
			spared = spared.With(message.SetOf(mark))
		}
	}
	t.remember(int64(len(spared) - len(m.Spared)))
	m.Spared = spared
}

// pagesPassedBy returns how many of the first pages a source that has shown some marks needs no more.
// If one of those has been dropped, it has moved on marksKept after that.
func (r *streamMarks) pagesPassedBy(shown message.MarkSet) (pages uint64) {
	for mark := range shown.All() {
		if r.hasDropped(mark) {
			mark.Count += marksKept
		}
		pages = max(pages, pageOf(mark.Count))
	}
	return pages
}

// dropMarkPages deletes the pages before one.
func (t *txn) dropMarkPages(s *stream, before uint64) {
	for m := &s.Marks; m.Dropped < before; m.Dropped++ {
		t.delete(markPageKey(s.alias, m.Dropped))
		t.remember(-markPage * markCost)
	}
}

// forgetMarks removes all of a stream's marks.
func (t *txn) forgetMarks(s *stream) {
	m := &s.Marks
	t.dropMarkPages(s, pageOf(m.Count))
	t.remember(-int64(len(m.Tail)/markRandom)*markCost - int64(len(m.Spared)))
	*m = streamMarks{}
	t.delete(in(tableOldSaves).id(s.alias))
}

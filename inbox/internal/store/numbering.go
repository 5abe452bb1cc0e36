package store

import "math/rand/v2"

// A numbering turns the cursors that the databases hold into those that readers see, by adding one number to all.
// It is 0 until the log is renumbered, and then only grows. A cursor of another numbering falls in no
// term, so every reader that holds one is told to go back, and none can be taken for another.
type numbering uint64

const (
	// leastStep is about two years of cursors, and maxShift keeps them below 2^53.
	leastStep, maxShift = 1 << 46, 1 << 51
	// everyCount is a multiple of any number of databases, so that a cursor still names its issuer.
	everyCount = 720720
)

func (n numbering) next() numbering { return n + leastStep + rand.N[numbering](leastStep) }

// shift is also the cursor that is before everything.
func (n numbering) shift() Cursor { return Cursor(n % maxShift / everyCount * everyCount) }

// lost returns the answer to a cursor that a reader must leave for a stored one.
func (n numbering) lost(resume Cursor) *LostError {
	return &LostError{Resume: resume + n.shift(), Restored: n.shift()}
}

// stored returns the cursor that a reader means.
func (n numbering) stored(shown Cursor) (Cursor, error) {
	switch {
	case shown == 0:
		return 0, nil
	case shown < n.shift():
		return 0, n.lost(0)
	}
	return shown - n.shift(), nil
}

// show gives entries the cursors that readers see.
func (n numbering) show(entries []Entry) []Entry {
	for i := range entries {
		entries[i].Cursor += n.shift()
	}
	return entries
}

// stored returns the cursor that a reader of a stream means, having checked it if this database is its issuer.
func (t *txn) stored(shown Cursor) (numbering, Cursor, error) {
	n := t.copy().Numbering
	cursor, err := n.stored(shown)
	if err == nil {
		err = t.checkCursor(n, cursor)
	}
	return n, cursor, err
}

// mayRenumber is false for a lone database with one lane, each of whose copies holds all up to its head.
func (s *shard) mayRenumber() bool { return s.place.Count > 1 || len(s.lanes) > 1 }

// entryNamed returns the stored cursor of the entry that has been shown under a cursor, in
// any numbering that the database recalls. A service may have put a file off until later.
func (t *txn) entryNamed(shown Cursor) Cursor {
	record := t.copy()
	for _, n := range append(record.Former[:], record.Numbering) {
		if stored := t.ledger.unread.own(shown - n.shift()); n != 0 && shown > n.shift() && t.get(logKey(stored)) != nil {
			return stored
		}
	}
	return t.ledger.unread.own(shown)
}

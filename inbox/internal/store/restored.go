package store

import (
	"context"
	"crypto/sha256"
	"slices"
)

// One cursor stands for a place in each of several databases, but only its issuer can judge it. A reader
// may have passed an entry while an older copy of another database lacked it. When that entry comes back,
// the log looks as if it had been read. So once any database is seen to have been restored, every cursor from
// before is in doubt, until it has been given again to a reader that has gone back to 0.
//
// A restore shows in two ways. A database may know that it has been loaded anew. Or the ledger or
// another database may recall that it was read in a later term than it recalls itself.

// copyNamer is a database that can tell when it has been loaded from a backup.
type copyNamer interface {
	// CopyName changes then, and not when the database restarts or fails over.
	CopyName(ctx context.Context) (string, error)
}

type copyName [sha256.Size]byte

const maxRefused = 32

// copyRecord is written only in lane 0's turn, and only by one of several databases.
type copyRecord struct {
	Name copyName
	// Restored is a cursor without an entry, issued when the last restore was noticed. Those
	// after Given and before Restored are in doubt.
	Given, Restored Cursor
	// Refused are the last cursors that were shown while in doubt, the latest first, or 0. A service
	// may read from one and trim through another. Each stays in doubt until it begins a page.
	Refused [maxRefused]Cursor
	// Terms are the last in which each database was read. Each records its own before any other does.
	Terms [MaxDatabases]Cursor
}

func (r *copyRecord) fields(c *codec) {
	c.array(r.Name[:])
	numbers(c, &r.Given, &r.Restored)
	for i := range r.Refused {
		numbers(c, &r.Refused[i])
	}
	for i := range r.Terms {
		numbers(c, &r.Terms[i])
	}
}

func (t *txn) copy() (record copyRecord) {
	if t.place.Count > 1 {
		record, _ = load[copyRecord](t, in(tableCopy))
	}
	return record
}

// namedTerm is a database's name during one term. A restore always ends the term.
type namedTerm struct {
	start Cursor
	name  copyName
}

// copyName returns zero for a database that is alone, or cannot tell.
func (s *shard) copyName(ctx context.Context, term Cursor) (copyName, error) {
	namer, able := s.db.(copyNamer)
	if !able || s.place.Count == 1 {
		return copyName{}, nil
	} else if known := s.named.Load(); known != nil && known.start == term {
		return known.name, nil
	}
	text, err := namer.CopyName(ctx)
	if err != nil {
		return copyName{}, err
	}
	known := &namedTerm{term, sha256.Sum256([]byte(text))}
	s.named.Store(known)
	return known.name, nil
}

// nameCopy records the name of a database that has none yet, so that every backup holds one.
func (s *shard) nameCopy(ctx context.Context) error {
	name, err := s.copyName(ctx, 0)
	if s.named.Store(nil); name == (copyName{}) {
		return err
	}
	return s.lanes[0].change(ctx, operation{}, func(t *txn) {
		if record := t.copy(); record.Name == (copyName{}) {
			record.Name = name
			t.save(in(tableCopy), &record)
		}
	})
}

// noticeRestores brings the records of several databases up to date, before anything is read in a new
// term. It reports whether the settlements are out of date. The process must have looked at every head.
func (store *Store) noticeRestores(ctx context.Context, seen []settlement) (stale bool, _ error) {
	if len(seen) == 1 {
		return false, nil
	}
	recorded := store.log.ledger.lastRead()
	terms, changed := recorded, make([]bool, len(seen))
	for _, part := range seen {
		terms = latest(terms, part.copy.Terms)
	}
	if err := store.inAll(func(i int, s *shard) error {
		own, err := s.noticeRestore(ctx, seen[i], terms[i])
		terms[i], changed[i] = own.Terms[i], own.Restored != seen[i].copy.Restored || own.Terms[i] < seen[i].from
		return err
	}); err != nil || slices.Contains(changed, true) {
		return true, err
	} else if terms != recorded {
		store.log.ledger.add(ledgerRecord{Read: terms})
	}
	return false, store.inAll(func(i int, s *shard) error {
		if seen[i].copy.Terms == terms {
			return nil
		}
		return s.lanes[0].change(ctx, operation{expect: []key{in(tableCopy)}}, func(t *txn) {
			record := t.copy()
			own := record.Terms[i]
			record.Terms = latest(record.Terms, terms)
			record.Terms[i] = own
			t.save(in(tableCopy), &record)
		})
	})
}

func latest(terms, others [MaxDatabases]Cursor) [MaxDatabases]Cursor {
	for i := range terms {
		terms[i] = max(terms[i], others[i])
	}
	return terms
}

// noticeRestore records a database's name and term, given the last term that any recalls of it, and returns its record.
func (s *shard) noticeRestore(ctx context.Context, seen settlement, recalled Cursor) (copyRecord, error) {
	own := s.place.Index
	name, err := s.copyName(ctx, seen.from)
	if err != nil || name == seen.copy.Name && max(recalled, seen.from) <= seen.copy.Terms[own] {
		return seen.copy, err
	}
	return transact(ctx, s.lanes[0], operation{expect: []key{in(tableCopy)}}, func(t *txn) (copyRecord, error) {
		record := t.copy()
		term := max(record.Terms[own], recalled, seen.from)
		if record.Name != seen.copy.Name {
			return record, nil // another has been here, and may know a newer name
		} else if recalled > record.Terms[own] || record.Name != name && record.Name != (copyName{}) {
			record.Given, record.Restored, record.Refused = 0, t.nextCursor(), [maxRefused]Cursor{}
			term = max(term, recalled+1) // so that the copy which was left is noticed too, whatever the clock says
		}
		record.Name, record.Terms[own] = name, term
		t.save(in(tableCopy), &record)
		return record, nil
	})
}

// Reader says what is known of whoever shows a cursor. The zero Reader shows nothing else, so the
// store keeps its progress after a restore, and cannot tell it from another such reader.
type Reader struct {
	// Exact marks a reader that says itself which restore it has gone back for.
	Exact    bool
	Restored Cursor
}

// doubts reports whether a reader may have passed entries that have come back since.
func (r copyRecord) doubts(cursor Cursor, reader Reader) bool {
	if cursor == 0 || cursor >= r.Restored {
		return false
	} else if reader.Exact {
		return reader.Restored != r.Restored
	}
	return cursor > r.Given || r.hasRefused(cursor)
}

func (r *copyRecord) hasRefused(cursor Cursor) bool { return slices.Contains(r.Refused[:], cursor) }

func (r *copyRecord) refuse(cursor Cursor) {
	r.forgive(cursor)
	copy(r.Refused[1:], r.Refused[:])
	r.Refused[0] = cursor
}

func (r *copyRecord) forgive(cursor Cursor) {
	_ = slices.DeleteFunc(r.Refused[:], func(refused Cursor) bool { return refused == cursor }) // which zeroes the end
}

// giveAgain takes a page out of the doubt that a restore has left. The page may never arrive, and the
// reader would then show a refused cursor again. So a page stops before one, and it is
// trusted only once the reader has asked for the next.
func (store *Store) giveAgain(ctx context.Context, doubt copyRecord, page []Entry) ([]Entry, error) {
	if next := slices.IndexFunc(page[1:], func(entry Entry) bool { return doubt.hasRefused(entry.Cursor) }); next >= 0 {
		page = page[:1+next]
	}
	first, last := page[0].Cursor, page[len(page)-1].Cursor
	if last <= doubt.Given && !doubt.hasRefused(first) {
		return page, nil
	} else if err := store.changeDoubt(ctx, doubt.Restored, func(r *copyRecord) {
		r.Given = max(r.Given, last)
		r.forgive(first)
	}); err != nil {
		return nil, err
	}
	return page, nil
}

// changeDoubt changes the record of a restore, unless another has followed.
func (store *Store) changeDoubt(ctx context.Context, restored Cursor, change func(*copyRecord)) error {
	return store.issuer(restored).lanes[0].change(ctx, operation{expect: []key{in(tableCopy)}}, func(t *txn) {
		if record := t.copy(); record.Restored == restored {
			change(&record)
			t.save(in(tableCopy), &record)
		}
	})
}

package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"lanternpost/internal/base/kv"
)

// A cursor stands for all the entries before it, in every database. A restore that only takes entries away
// leaves that true. One that may have brought an entry back behind a reader does not, so the log is renumbered.
//
// A restore shows in two ways. A database may know that it has been loaded anew. Or the ledger or another
// database may recall that it was read in a later term than it recalls itself. Where the ledger and all
// databases go back together and it does not show, a reader's cursor is past what they recall to have given.

// copyNamer is a database that can tell when it has been loaded from a backup.
type copyNamer interface {
	// CopyName changes then, and not when the database restarts or fails over.
	CopyName(ctx context.Context) (string, error)
}

type copyName [sha256.Size]byte

// progress is how far the log has been read.
type progress struct {
	Numbering numbering `json:"numbering,omitzero"`
	// Given is the furthest cursor that any reader has come to in that numbering. Only several databases keep it.
	Given Cursor `json:"given,omitzero"`
	// A reader has started from SkipTo, and none has come to the cursors between SkipFrom and that.
	SkipFrom Cursor `json:"skip_from,omitzero"`
	SkipTo   Cursor `json:"skip_to,omitzero"`
}

func (p progress) before(other progress) bool {
	return cmp.Or(cmp.Compare(p.Numbering, other.Numbering), cmp.Compare(p.Given, other.Given), cmp.Compare(p.SkipFrom, other.SkipFrom)) < 0
}

// give takes in a page, from the reader's cursor to its last.
func (p *progress) give(page span) {
	if page.from > p.Given && p.SkipFrom >= p.SkipTo {
		p.SkipFrom, p.SkipTo = p.Given, page.from
	} else if page.from <= p.SkipFrom {
		p.SkipFrom = max(p.SkipFrom, page.to)
	}
	p.Given = max(p.Given, page.to)
}

// givenBefore returns a cursor if a reader may have come to it, or else the last before it that one has.
func (p progress) givenBefore(cursor Cursor) Cursor {
	if p.SkipFrom < cursor && cursor < p.SkipTo {
		return p.SkipFrom
	}
	return min(cursor, p.Given)
}

func (p progress) latest(other progress) progress {
	if p.before(other) {
		return other
	}
	return p
}

// copyRecord is written only in lane 0's turn.
type copyRecord struct {
	Name copyName
	progress
	Former [32]numbering // the latest first
	// Terms are the last in which each database was read. Each records its own before any other does.
	Terms [MaxDatabases]Cursor
	// Inherited is the head that an earlier release left, all up to which it may have given.
	Inherited Cursor
	// RestoredIn is Terms' own as a restore was last noticed.
	RestoredIn Cursor
	current    bool // it was stored, and not by such a release
}

func (r *copyRecord) fields(c *codec) {
	c.array(r.Name[:])
	numbers(c, &r.Given)
	numbers(c, &r.Numbering)
	for i := range r.Former {
		numbers(c, &r.Former[i])
	}
	for i := range r.Terms {
		numbers(c, &r.Terms[i])
	}
	if r.current = !c.reading || len(c.data) > 0; r.current {
		numbers(c, &r.SkipFrom, &r.SkipTo, &r.Inherited)
	}
	if r.RestoredIn != 0 || c.reading && len(c.data) > 0 {
		numbers(c, &r.RestoredIn)
	}
}

// advance takes in a later progress.
func (r *copyRecord) advance(to progress) {
	if r.Numbering < to.Numbering {
		copy(r.Former[1:], r.Former[:])
		r.Former[0], r.Inherited = r.Numbering, 0
	}
	r.progress = r.latest(to)
}

func (t *txn) copy() (record copyRecord) {
	if t.place.Count == 1 && t.lanes == 1 {
		return record
	}
	if record, _ = load[copyRecord](t, in(tableCopy)); !record.current {
		clear(record.Former[:])
		record.Given, record.Inherited = 0, t.Head
	}
	return record
}

// changeCopy runs change in the turn in which the record may be written.
func (s *shard) changeCopy(ctx context.Context, change func(*txn, *copyRecord) error) (copyRecord, error) {
	return transact(ctx, s.lanes[0], operation{expect: []key{in(tableCopy)}}, func(t *txn) (copyRecord, error) {
		before := t.copy()
		record := before
		err := change(t, &record)
		if err == nil && (record != before || !record.current) {
			t.save(in(tableCopy), &record)
		}
		return record, err
	})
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

// nameCopy gives one of several databases its record, so that every backup holds one.
func (s *shard) nameCopy(ctx context.Context) error {
	name, err := s.copyName(ctx, 0)
	if s.named.Store(nil); err != nil || s.place.Count == 1 {
		return err
	}
	_, err = s.changeCopy(ctx, func(_ *txn, record *copyRecord) error {
		if record.Name == (copyName{}) {
			record.Name = name
		}
		return nil
	})
	return err
}

// recollection is what the ledger and all databases recall between them.
type recollection struct {
	progress
	terms [MaxDatabases]Cursor
	// witnessed means that a database shows no sign of a restore, or that the ledger has not come back with them all.
	witnessed bool
	// recorded means that the ledger has the latest numbering and terms.
	recorded bool
}

// noticeRestores brings the records of several databases up to date, before anything is read in a new term. It
// returns the log's progress, and whether the settlements are out of date. The process must have looked at every head.
func (store *Store) noticeRestores(ctx context.Context, seen []settlement) (_ progress, stale bool, _ error) {
	if len(seen) == 1 {
		return store.shards[0].noticeFilledHoles(ctx, seen[0])
	}
	var all recollection
	for _, part := range seen {
		all.progress, all.terms = all.latest(part.copy.progress), latest(all.terms, part.copy.Terms)
	}
	recorded, read := store.log.ledger.lastRead()
	all.witnessed = all.before(read) || all.terms != latest(all.terms, recorded)
	all.progress, all.terms = all.latest(read), latest(all.terms, recorded)
	all.recorded = read.Numbering == all.Numbering && recorded == all.terms
	all.witnessed = all.witnessed || read.Numbering == all.Numbering && store.log.ledger.stayedThrough(all.terms)
	names, changed := make([]copyName, len(seen)), make([]bool, len(seen))
	if err := store.inAll(func(i int, s *shard) (err error) {
		names[i], err = s.copyName(ctx, seen[i].from)
		return err
	}); err != nil {
		return all.progress, true, err
	}
	for i, part := range seen {
		all.witnessed = all.witnessed || !part.copy.restored(i, names[i], all.terms[i])
	}
	terms := all.terms
	if err := store.inAll(func(i int, s *shard) (err error) {
		if changed[i], err = s.lookAgain(ctx, seen[i].copy, recorded[i], read.Numbering); changed[i] || err != nil {
			return err
		}
		own, err := s.noticeRestore(ctx, seen[i], names[i], all)
		terms[i], changed[i] = own.Terms[i], own.Numbering > all.Numbering || own.Terms[i] < seen[i].from || own.RestoredIn != seen[i].copy.RestoredIn
		return err
	}); err != nil || slices.Contains(changed, true) {
		return all.progress, true, err
	} else if terms != recorded || read.Numbering != all.Numbering {
		store.log.ledger.add(ledgerRecord{Read: terms, progress: all.progress})
	}
	store.log.ledger.vouch()
	return all.progress, false, store.inAll(func(i int, s *shard) error {
		if seen[i].copy.Terms == terms && seen[i].copy.Numbering == all.Numbering {
			return nil
		}
		_, err := s.changeCopy(ctx, func(_ *txn, record *copyRecord) error {
			own := record.Terms[i]
			record.Terms = latest(record.Terms, terms)
			record.Terms[i] = own
			record.advance(all.progress)
			return nil
		})
		return err
	})
}

func latest(terms, others [MaxDatabases]Cursor) [MaxDatabases]Cursor {
	for i := range terms {
		terms[i] = max(terms[i], others[i])
	}
	return terms
}

// restored reports whether a database shows a restore, given its present name and the last term that any recalls of it.
func (r *copyRecord) restored(own int, name copyName, recalled Cursor) bool {
	return recalled > r.Terms[own] || r.Name != name && r.Name != (copyName{})
}

// noticeRestore records a database's name and term, renumbers the log if need be, and returns the record.
func (s *shard) noticeRestore(ctx context.Context, seen settlement, name copyName, all recollection) (copyRecord, error) {
	own := int(s.place.Index)
	recalled := all.terms[own]
	if name == seen.copy.Name && max(recalled, seen.from) <= seen.copy.Terms[own] {
		return seen.copy, nil
	}
	return s.changeCopy(ctx, func(t *txn, record *copyRecord) error {
		if record.Name != seen.copy.Name {
			return nil // another has been here, and may know a newer name
		}
		restored, last := record.restored(own, name, recalled), max(record.Terms[own], recalled)
		gap, next := t.gapAfter(last)
		// A term that began out of sight of the others, or under a wrong clock, may have begun too early.
		behind := next != 0 && next <= all.Given && len(t.scan(logKey(next), logKey(all.Given+1), 1)) > 0
		if restored && gap.Before != 0 {
			wasRead := record.Terms[own] == last || t.ledger.leadsTo(own, gap.Before, last)
			// Another folder's process may have served a reader in any later term.
			wasRead = wasRead && t.ledger.leadsToAllAfter(own, gap.Before, last)
			vouched := all.witnessed && (all.recorded || record.Numbering >= all.Numbering)
			behind = behind || !wasRead || !vouched || t.hasFilledHoles(record.Terms[own])
		}
		if record.advance(all.progress); behind {
			record.advance(progress{Numbering: record.Numbering.next()})
		}
		if record.Name, record.Terms[own] = name, max(last, seen.from); restored {
			record.Terms[own] = max(record.Terms[own], recalled+1) // so that the copy which was left is noticed too, whatever the clock says
			record.RestoredIn = record.Terms[own]
		}
		return nil
	})
}

// noteGiven records that a reader has come to a cursor, before it is told. It returns
// errNewTerm if a database could have been replaced since the log was settled.
func (store *Store) noteGiven(ctx context.Context, log settledLog, page span) error {
	if page.from <= log.inherited {
		page.from = 0
	}
	defer store.log.ledger.keepUp()
	return store.inAll(func(i int, s *shard) error {
		record, err := s.changeCopy(ctx, func(t *txn, record *copyRecord) error {
			if t.Term.Start != log.spans[i].from || record.Numbering != log.Numbering {
				return errNewTerm
			}
			record.advance(log.progress)
			record.give(page)
			return nil
		})
		if err == nil {
			store.log.ledger.note(record.progress)
		} else if errors.Is(err, kv.ErrFull) { // reading makes room, and a mark that lags only repeats
			return nil
		}
		return err
	})
}

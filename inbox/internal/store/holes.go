package store

import (
	"context"
	"errors"

	"lanternpost/internal/base/kv"
)

// Lanes commit at the same time, so a dump can hold an entry and lack another lane's earlier one. A reader
// passes that hole if the dump is restored, and a later dump fills it. So a gap records how far each tally had
// come, the ledger keeps that, and a copy which has an entry in the hole of one that was read is renumbered.

// tallyHeads returns, for each tally, a cursor up to which the database has all that it issued.
func (t *txn) tallyHeads() (heads []Cursor) {
	if t.tallies == 1 {
		return nil
	}
	for tally := range t.tallies {
		row, _ := load[laneRecord](t, laneKey(tally))
		if heads = append(heads, row.Head); tally == t.tally && t.Head != t.sumBefore.Head {
			heads[tally] = t.Head // with what this transaction has issued
		}
	}
	return heads
}

// hasFilledHoles reports whether the database has an entry that another copy lacked, though it had a later
// one of the same term. It considers the copies whose own terms began after the given one.
func (t *txn) hasFilledHoles(since Cursor) bool {
	for start, fork := range t.ledger.termsAfter(int(t.place.Index), since) {
		if _, filled := t.compareWith(start, fork); filled {
			return true
		}
	}
	return false
}

// compareWith reports whether the database has a term of some copy's, or else an entry in a hole that the term began with.
func (t *txn) compareWith(start Cursor, fork ledgerTerm) (shared, filled bool) {
	if len(fork.Heads) != t.tallies {
		return false, false
	}
	own, next := t.gapAfter(fork.Parent)
	if next == start || own.Before < fork.Before {
		return next == start, false
	}
	from := fork.Before + 1
	for tally, head := range fork.Heads {
		if tally >= len(own.Heads) || own.Heads[tally] > head {
			from = min(from, max(head+1, fork.Parent))
		}
	}
	return false, t.hasEntryBeyond(fork.Heads, span{from, fork.Before})
}

// hasEntryBeyond reports whether an entry in a part of the log is after its tally's head, or there are too many to tell.
func (t *txn) hasEntryBeyond(heads []Cursor, part span) bool {
	const pages = 32
	for range pages {
		if part.from > part.to {
			return false
		}
		page := t.scan(logKey(part.from), logKey(part.to+1), deleteStep)
		if len(page) == 0 {
			return false
		}
		for _, pair := range page {
			cursor := Cursor(lastNumber(pair.Key))
			if part.from = cursor + 1; cursor > heads[cursor/Cursor(t.place.Count)%Cursor(len(heads))] {
				return true
			}
		}
	}
	return true
}

// noticeFilledHoles is noticeRestores for a lone database, whose terms vouch for all else.
func (s *shard) noticeFilledHoles(ctx context.Context, seen settlement) (_ progress, stale bool, _ error) {
	known := progress{Numbering: seen.copy.Numbering}
	if !s.mayRenumber() {
		return known, false, nil
	}
	recorded, read := s.log.ledger.lastRead()
	if stale, err := s.lookAgain(ctx, seen.copy, recorded[0], read.Numbering); stale || err != nil {
		return known, true, err
	} else if seen.copy.Terms[0] >= seen.from {
		s.log.ledger.noteRead(seen.copy.Terms[0], known)
		return known, false, nil
	}
	_, err := s.changeCopy(ctx, func(t *txn, record *copyRecord) error {
		if record.Terms[0] < seen.from && t.hasFilledHoles(record.Terms[0]) {
			record.advance(progress{Numbering: record.Numbering.next()})
		}
		record.Terms[0], stale = max(record.Terms[0], seen.from), record.Numbering != known.Numbering
		return nil
	})
	if errors.Is(err, kv.ErrFull) && !stale { // reading makes room
		err = nil
	}
	if err == nil && !stale {
		s.log.ledger.noteRead(seen.from, known)
	}
	return known, stale, err
}

// checkForHoles has the log renumbered before a cursor deletes from a stream, if the stream's database has
// filled a hole. Otherwise it asks no other database, since one may be down.
func (store *Store) checkForHoles(ctx context.Context, s *shard, cursor Cursor) error {
	if cursor == 0 || !s.mayRenumber() {
		return nil
	}
	filled, err := transact(ctx, s.onlooker, operation{looks: true, expect: []key{in(tableCopy)}}, func(t *txn) (bool, error) {
		read := t.copy().Terms[s.place.Index]
		return read < t.Term.Start && t.hasFilledHoles(read), nil
	})
	if filled {
		_, err = store.settled(ctx, 0)
	}
	return err
}

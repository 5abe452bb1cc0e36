package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"
)

// Cursor is a place in the order in which messages were saved. Cursors only grow,
// with gaps, and stay below 2^53. Zero is before everything.
//
// They count up by one within a term. A term ends whenever the store could have been
// restored, and the next starts far ahead, so that no lost cursor is issued again.
type Cursor uint64

const (
	maxCursor Cursor = 1<<53 - 1
	// A term starts at the clock's microseconds, which orders it after any lost term.
	// If the clock is behind the head, it starts one to two blindJumps ahead instead.
	blindJump = 1 << 30
	// A lost cursor within sameTerm of a term's end is taken to continue that term.
	sameTerm = 1 << 12
)

// termRecord describes the term that the head is in.
type termRecord struct {
	Next      Cursor // once the term has ended, where the next will start
	NextBlind bool
	Blind     bool   // it did not start at the clock
	Vouched   bool   // it started at the clock, and has been read since
	Safe      Cursor // the end of the last term before it that was vouched for
}

// gapRecord describes the cursors that were skipped before a term.
type gapRecord struct {
	Before Cursor // the end of the term before
	Unsure Cursor // how far before that the last vouched term ended
}

// LostError means that the store does not know a reader's cursor. Either it has
// lost messages that the reader has seen, or the cursor is from somewhere else.
type LostError struct {
	// Resume is the last cursor before the loss, or an earlier one if a wrong clock
	// leaves that in doubt. Reading on from it misses nothing that the store has.
	Resume Cursor
}

func (e *LostError) Error() string {
	return fmt.Sprintf("the inbox does not know this cursor, and may have come back with an old or empty disk; read on from cursor %d", e.Resume)
}

// endTerm chooses the next term's start now, so that it dates no message.
func (t *txn) endTerm(wall time.Time) {
	t.Term.Next = Cursor(max(wall.UnixMicro(), 0))
	t.Term.NextBlind = t.Term.Next <= t.Head || t.Term.Next > maxCursor/2
	if t.Term.NextBlind {
		t.Term.Next = t.Head + blindJump + rand.N[Cursor](blindJump)
	}
}

// openGap describes the cursors after the head.
func (t *txn) openGap() gapRecord {
	if t.Term.Vouched {
		return gapRecord{Before: t.Head}
	}
	return gapRecord{t.Head, t.Head - t.Term.Safe}
}

// publish adds an entry to the log.
func (t *txn) publish(s *stream, entry entryRecord, tail []byte) {
	if next := t.Term.Next; next != 0 {
		gap := t.openGap()
		t.put(in(tableGap).cursor(next), gap, nil)
		t.Head, t.Term = next-1, termRecord{Blind: t.Term.NextBlind, Safe: gap.Before - gap.Unsure}
	}
	t.Head++
	entry.Stream, entry.Time = s.id, t.now.UnixMilli()
	s.Entries, s.Active = s.Entries+1, entry.Time
	t.put(in(tableLog).cursor(t.Head), &entry, tail)
	t.tx.Put(in(tableIndex).id(s.id).cursor(t.Head), nil)
}

// checkCursor returns a LostError unless the store issued the cursor.
func (t *txn) checkCursor(cursor Cursor) error {
	gap := t.openGap()
	if cursor <= t.Head {
		next := t.scan(in(tableGap).cursor(cursor+1), in(tableGap).end(), 1)
		if len(next) == 0 {
			return nil
		}
		gap = decodeGrown[gapRecord](next[0].Value)
	}
	switch {
	case cursor <= gap.Before:
		return nil
	case cursor-gap.Before < sameTerm:
		return &LostError{gap.Before}
	case int64(cursor) > t.now.UnixMicro():
		return &LostError{} // some clock is wrong, so the order of the terms tells nothing
	}
	// A term that is not vouched for may have begun after the loss, under a slow clock.
	return &LostError{gap.Before - gap.Unsure}
}

// durableHead returns the newest cursor that a crash cannot take back, having
// checked that after was really issued. A reader of the log vouches for the term.
func (s *Store) durableHead(ctx context.Context, after Cursor, vouch bool) (Cursor, error) {
	return transact(ctx, s, operation{}, func(t *txn) (Cursor, error) {
		err := t.checkCursor(after)
		if err == nil && vouch && !t.Term.Blind && t.room > 0 {
			t.Term.Vouched = true
		}
		return t.Head, err
	})
}

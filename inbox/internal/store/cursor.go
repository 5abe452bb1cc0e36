package store

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Cursor is a place in the order in which messages were saved. Cursors only grow,
// with gaps, and stay below 2^53. Zero is before everything.
//
// They grow in small steps within a term. A term ends whenever the store could have been
// restored, and the next starts far ahead, so that no lost cursor is issued again.
type Cursor uint64

// Newest is past every cursor, for DeleteStream.
const Newest Cursor = math.MaxInt64

const (
	maxCursor Cursor = 1<<53 - 1
	// A term starts at the clock's microseconds, which orders it after any lost term.
	// If the clock is behind the head, it starts one to two blindJumps ahead instead.
	blindJump = 1 << 30
	// A lost cursor within sameTerm of a term's end is taken to continue that term.
	sameTerm = 1 << 12
	// maxLeap is the furthest that a database follows another's cursors within one term.
	// A term stands for all the cursors that it spans, so it must not span another copy's.
	maxLeap = 1 << 20
)

// termRecord describes a term.
type termRecord struct{ Start Cursor }

// gapRecord describes the cursors that were skipped before a term.
type gapRecord struct {
	Before Cursor // the end of the term before
	Unused Cursor
}

func (r *gapRecord) fields(c *codec) { numbers(c, &r.Before, &r.Unused) }

// span is the cursors from one to another, both included.
type span struct{ from, to Cursor }

// LostError means that the store cannot go on from a reader's cursor. Either it has been restored
// since the reader got that cursor, or the cursor is from somewhere else.
type LostError struct {
	// Resume is a cursor to read on from that misses nothing. It is 0 unless the store can tell
	// that the reader has had all up to a later one. So messages may come again, under the same IDs.
	Resume Cursor
	// Restored is as in Status.
	Restored Cursor
}

func (e *LostError) Error() string {
	return fmt.Sprintf("the inbox does not know this cursor, and may have come back with an old or empty disk; read on from cursor %d", e.Resume)
}

// term returns the term that the head is in.
func (t *txn) term() *termRecord {
	if t.Head < t.Term.Start {
		return &t.Former
	}
	return &t.Term
}

// reach returns the cursor up to which this database will issue no more.
func (t *txn) reach() Cursor { return max(t.Head, t.Floor) }

// endTerm chooses the next term's start now, so that it dates no message. It must be after all that
// a reader may have passed. If only this database was restored, the others show how far that is.
func (t *txn) endTerm(wall time.Time) {
	start := Cursor(max(wall.UnixMicro(), 0))
	if passed := max(t.reach(), t.elsewhere); start <= passed || start > maxCursor/2 {
		start = passed + blindJump + rand.N[Cursor](blindJump)
	}
	t.startTerm(start)
}

func (t *txn) startTerm(start Cursor) {
	t.needAllLanes()
	if t.Head < t.Term.Start {
		t.delete(in(tableGap).cursor(t.Term.Start)) // that term stayed empty
	}
	t.Former, t.Term = *t.term(), termRecord{Start: start}
	t.save(in(tableGap).cursor(start), &gapRecord{Before: t.Head})
}

// nextCursor returns a cursor after all that any lane has committed. Each tally of each database
// has a remainder of its own, so no other turn can issue it.
func (t *txn) nextCursor() Cursor {
	databases, least := Cursor(t.place.Count), max(t.reach()+1, t.elsewhere+1, t.Term.Start)
	if least-max(t.Head, t.Term.Start) > maxLeap {
		t.startTerm(least)
	}
	step, own := Cursor(t.tallies)*databases, Cursor(t.tally)*databases+Cursor(t.place.Index)
	t.Head = least + (own+step-least%step)%step
	return t.Head
}

// checkCursor returns a LostError unless the cursor is within a term that the database has, or is another's to judge.
func (t *txn) checkCursor(cursor Cursor) error {
	if cursor%Cursor(t.place.Count) != Cursor(t.place.Index) {
		return nil
	}
	gap := gapRecord{Before: t.Head}
	if cursor <= t.Head {
		if cursor == 0 || cursor >= t.term().Start {
			return nil
		}
		next := t.scan(in(tableGap).cursor(cursor+1), in(tableGap).cursor(t.Head+1), 1)
		if len(next) == 0 {
			return nil
		}
		var err error
		gap, err = decode[gapRecord](next[0].Value)
		t.note(err)
	}
	switch {
	case cursor <= gap.Before:
		return nil
	case t.place.Count == 1 && (cursor-gap.Before < sameTerm || t.ledger.follows(cursor, gap.Before)):
		return &LostError{Resume: gap.Before}
	}
	// The cursor may be from an empty or an older copy, whose reader has had nothing of this one.
	return &LostError{}
}

// settlement is what a shard tells a reader.
type settlement struct {
	// span is from the newest term's start to the cursor up to which the log is durable and will gain no entry.
	span
	copy     copyRecord
	lost     error // about the reader's cursor
	lostHead error // about the floor, which is a head that was seen outside any commit
}

// settled makes every lane pass the floor. Its span covers all that was saved before the call.
//
// In a turn that is not shared, a lane has committed all that it has issued, and will only issue cursors after
// the head that it sees. So the log is settled up to the oldest head that any lane sees.
func (s *shard) settled(ctx context.Context, after, floor Cursor) (settlement, error) {
	seen := make([]settlement, len(s.lanes))
	err := together(len(s.lanes), func(i int) (err error) {
		op := operation{looks: true}
		if i == 0 && s.place.Count > 1 {
			op.expect = []key{in(tableCopy)}
		}
		seen[i], err = transact(ctx, s.lanes[i], op, func(t *txn) (found settlement, _ error) {
			if i == 0 {
				found.copy, found.lost, found.lostHead = t.copy(), t.checkCursor(after), t.checkCursor(floor)
			}
			if floor > t.reach() {
				t.Floor = floor
			}
			found.span = span{t.Term.Start, t.reach()}
			return found, nil
		})
		return err
	})
	for _, other := range seen[1:] {
		seen[0].to = min(seen[0].to, other.to)
	}
	return seen[0], err
}

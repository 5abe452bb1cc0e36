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
type Cursor = Place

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
	Heads  []Cursor // see tallyHeads
}

func (r *gapRecord) fields(c *codec) {
	if numbers(c, &r.Before, &r.Unused); c.reading && len(c.data) > 0 {
		r.Heads = make([]Cursor, len(c.data)/8)
	}
	for i := range r.Heads {
		numbers(c, &r.Heads[i])
	}
}

// span is the cursors from one to another, both included.
type span struct{ from, to Cursor }

// LostError means that the store cannot go on from a reader's cursor. Either it has been restored
// since the reader got that cursor, or the cursor is from somewhere else.
type LostError struct {
	// Resume is a cursor to read on from that misses nothing. It is before everything unless the store can
	// tell that the reader has had all up to a later one. So messages may come again, under the same IDs.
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
// a reader may have passed. After a restore, the other databases and the ledger show how far that is.
func (t *txn) endTerm(wall time.Time) {
	start, recorded := Cursor(max(wall.UnixMicro(), 0)), t.ledger.furthest()
	if start+sameTerm >= recorded { // the ledger is that far ahead even under a right clock
		start = max(start, recorded+1)
	}
	if passed := max(t.reach(), t.elsewhere, recorded); start <= passed || start > maxCursor/2 {
		start = passed + blindJump + rand.N[Cursor](blindJump)
	}
	t.startTerm(start)
}

func (t *txn) startTerm(start Cursor) {
	t.needAllLanes()
	gap := gapRecord{Before: t.Head, Heads: t.tallyHeads()}
	if stayedEmpty := in(tableGap).cursor(t.Term.Start); t.Head < t.Term.Start {
		if len(gap.Heads) > 0 {
			first, _ := load[gapRecord](t, stayedEmpty)
			gap.Heads = first.Heads // which show the copy as it was restored
		}
		t.delete(stayedEmpty)
	}
	t.Former, t.Term = *t.term(), termRecord{Start: start}
	t.save(in(tableGap).cursor(start), &gap)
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

// gapAfter returns the gap that follows the terms which start no later than a cursor, and the next term's start or 0.
func (t *txn) gapAfter(cursor Cursor) (gap gapRecord, next Cursor) {
	later := t.scan(in(tableGap).cursor(cursor+1), in(tableGap).end(), 1)
	if len(later) == 0 {
		return gapRecord{Before: t.Head}, 0
	}
	gap, err := decode[gapRecord](later[0].Value)
	t.note(err)
	return gap, Cursor(lastNumber(later[0].Key))
}

// lastKnown returns a cursor if it is within a term that the database has, or else the last before it that is.
func (t *txn) lastKnown(cursor Cursor) Cursor {
	if cursor == 0 || cursor > t.Head || cursor >= t.term().Start {
		return min(cursor, t.Head)
	}
	gap, _ := t.gapAfter(cursor)
	return min(cursor, gap.Before)
}

// judge returns how far a reader that shows one of the database's cursors is sure to have had its entries.
// sure is false if the cursor may be from an empty or an older copy, whose reader has had nothing of this one.
func (t *txn) judge(cursor Cursor) (known Cursor, sure bool) {
	known = t.lastKnown(cursor)
	return known, known == cursor || t.place.Count == 1 && cursor-known < sameTerm || t.ledger.follows(int(t.place.Index), cursor, known)
}

func (t *txn) issues(cursor Cursor) bool {
	return cursor%Cursor(t.place.Count) == Cursor(t.place.Index)
}

// checkCursor returns a LostError unless the cursor is within a term that the database has, or is another's to judge.
func (t *txn) checkCursor(n numbering, cursor Cursor) error {
	if !t.issues(cursor) {
		return nil
	}
	switch known, sure := t.judge(cursor); {
	case known == cursor:
		return nil
	case sure:
		return n.lost(known)
	}
	return n.lost(0)
}

// settlement is what a shard tells a reader.
type settlement struct {
	// span is from the newest term's start to the cursor up to which the log is durable and will gain no entry.
	span
	copy copyRecord
	head Cursor
	// Of the reader's cursor, in the numbering that the database has, if it is the issuer.
	lost, unsure bool
	lostHead     bool // the floor, which is a head that was seen outside any commit
}

// settled makes every lane pass the floor. Its span covers all that was saved before the call.
//
// In a turn that is not shared, a lane has committed all that it has issued, and will only issue cursors after
// the head that it sees. So the log is settled up to the oldest head that any lane sees.
func (s *shard) settled(ctx context.Context, shown, floor Cursor) (settlement, error) {
	seen := make([]settlement, len(s.lanes))
	err := together(len(s.lanes), func(i int) (err error) {
		op := operation{looks: true}
		if i == 0 && s.mayRenumber() {
			op.expect = []key{in(tableCopy)}
		}
		seen[i], err = transact(ctx, s.lanes[i], op, func(t *txn) (found settlement, _ error) {
			if i == 0 {
				found.copy, found.head, found.lostHead = t.copy(), t.Head, t.checkCursor(0, floor) != nil
				if after, _ := found.copy.Numbering.stored(shown); t.issues(after) {
					known, sure := t.judge(after)
					found.lost, found.unsure = known != after, !sure
				}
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

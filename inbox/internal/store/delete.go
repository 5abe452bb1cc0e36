package store

import (
	"context"
	"errors"
	"math"
	"slices"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// deleteStep bounds one transaction's deletions, so that receipts keep flowing. It is more than
// a page, so that deleting what one call has read is one step.
const deleteStep = 1024

// Delete deletes the entry at a cursor. A retry of it is still recognised.
func (store *Store) Delete(ctx context.Context, cursor Cursor) error {
	s := store.issuer(cursor)
	entry, cursor, err := s.entry(ctx, cursor)
	if err != nil {
		return err
	}
	s.log.ledger.unread.noteDeleting(span{cursor, cursor})
	return s.update(ctx, entry.Stream, operation{expect: []key{logKey(cursor)}}, func(t *txn, _ *stream) error {
		if !t.remove(cursor) {
			return ErrNotFound
		}
		return nil
	})
}

// Trim deletes every entry up to and including a cursor, and dismisses the replies that
// were made before any later entry. It spares one that is offered under a later cursor.
func (store *Store) Trim(ctx context.Context, through Cursor) error {
	for {
		log, err := store.settled(ctx, through)
		if err != nil {
			return err
		}
		if err := store.inAll(func(i int, s *shard) error { return s.trim(ctx, log.after, log.spans[i]) }); !errors.Is(err, errNewTerm) {
			if err == nil {
				store.log.ledger.unread.noteTrimmed(log.after)
			}
			return err
		}
	}
}

// errNewTerm means that what a scan has seen may have been undone since.
var errNewTerm = errors.New("the term has ended")

// confirmScans makes sure that the rows which scans have not found during a term are gone for good.
// Another call may have deleted them, in a commit that was not yet durable.
func (s *shard) confirmScans(ctx context.Context, term Cursor) error {
	now, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (Cursor, error) { return t.Term.Start, nil })
	if err == nil && now != term {
		return errNewTerm
	}
	return err
}

func (s *shard) trim(ctx context.Context, through Cursor, settled span) error {
	// A scan is slow over rows that were deleted a moment ago, so it starts after the last trim.
	s.mu.Lock()
	from := s.trimmed.to
	if s.trimmed.from != settled.from {
		from = 0
	}
	s.mu.Unlock()
	spared, emptied := map[Cursor]bool{}, min(through, settled.to)
	for _, o := range s.log.ledger.unread.owed(through) {
		spared[o.Own], emptied = true, min(emptied, o.Own-1)
	}
	// A cursor from before a restore must not delete what came with it or after it.
	check := func(t *txn) error {
		if t.Term.Start != settled.from {
			return errNewTerm
		}
		return nil
	}
	sweeps := []func() error{
		func() error {
			return s.each(ctx, logKey(from+1), logKey(through+1), check, func(pair kv.Pair) (task, error) {
				if spared[Cursor(lastNumber(pair.Key))] {
					return task{}, nil
				}
				entry, err := decode[entryRecord](pair.Value)
				return s.removal(pair.Key, entry), err
			})
		},
	}
	if err := together(len(sweeps), func(i int) error { return sweeps[i]() }); err != nil {
		return err
	} else if err := s.confirmScans(ctx, settled.from); err != nil {
		return err
	}
	s.mu.Lock()
	s.trimmed = span{settled.from, max(from, emptied)}
	s.mu.Unlock()
	return nil
}

// DeleteStream deletes a stream's entries up to and including a cursor, and its
// unfinished attachments. It dismisses its replies. The cursor may be Newest.
// Any other spares an entry that is offered under a later cursor, until pages of the log and then of the stream have held it.
func (store *Store) DeleteStream(ctx context.Context, id message.StreamID, through Cursor) (err error) {
	defer func() { store.log.ledger.unread.noteRewound(err) }()
	s := store.of(id)
	if through != Newest {
		if err := store.checkForHoles(ctx, s, through); err != nil {
			return err
		} else if err := store.checkElsewhere(ctx, s, through); err != nil {
			return err
		}
	}
	// What comes during the call is spared, so that it ends.
	last, err := onStream(ctx, s, id, operation{expect: []key{in(tableCopy)}}, func(t *txn, stream *stream) (extent, error) {
		last := extent{t.copy().Numbering, t.Head, stream.Replies.Count, t.Term.Start}
		if !stream.exists() {
			return last, ErrNotFound
		} else if through == Newest {
			return last, nil
		}
		_, cursor, err := t.stored(through)
		last.cursor = min(cursor, t.Head)
		return last, err
	})
	for term := Cursor(0); err == nil && term != last.term; { // see confirmScans
		term = last.term
		var spared map[Cursor]bool
		if through != Newest {
			if _, err := s.offerUndeleted(ctx, term); err != nil {
				return err
			}
			spared = s.log.ledger.unread.spared(last.cursor)
		}
		last.term, err = s.deleteStream(ctx, id, last, spared)
	}
	return err
}

// extent is how far a stream had come, and in which term.
type extent struct {
	numbering
	cursor Cursor
	reply  uint64
	term   Cursor
}

// deleteStream returns the term of its last commit, which follows all its scans.
func (s *shard) deleteStream(ctx context.Context, id message.StreamID, last extent, spared map[Cursor]bool) (term Cursor, _ error) {
	check := func(t *txn) error { return t.checkCursor(last.numbering, last.cursor) }
	uploads := in(tableUpload).id(s.alias(id))
	if err := s.each(ctx, uploads, uploads.end(), check, func(pair kv.Pair) (task, error) {
		return s.streamTask(pair.Key, func(t *txn, stream *stream) { t.abandon(stream, [16]byte(pair.Key[17:]), math.MaxInt64) }), nil
	}); err != nil {
		return 0, err
	}
	if err := s.discardPaused(ctx, id); err != nil {
		return 0, err
	}
	for from := Cursor(0); term == 0; {
		cursors, err := s.cursorsOf(ctx, id, func(*txn) (Cursor, error) { return from, nil }, last.cursor, deleteStep)
		if err != nil {
			return 0, err
		}
		more := len(cursors) == deleteStep
		if more {
			from = cursors[deleteStep-1]
		}
		cursors = slices.DeleteFunc(cursors, func(c Cursor) bool { return spared[c] })
		spans := make([]span, len(cursors))
		for i, cursor := range cursors {
			spans[i] = span{cursor, cursor}
		}
		s.log.ledger.unread.noteDeleting(spans...)
		if term, err = onStream(ctx, s, id, operation{bytes: groupBytes / 4}, func(t *txn, stream *stream) (Cursor, error) {
			if err := check(t); err != nil {
				return 0, err
			}
			for _, cursor := range cursors {
				t.remove(cursor)
			}
			through := min(last.reply, stream.Replies.Count)
			if t.dismiss(stream, min(through, stream.Dismissed+deleteStep)); more || stream.Dismissed < through {
				return 0, nil
			}
			return t.Term.Start, nil
		}); err != nil {
			return 0, err
		}
	}
	return term, nil
}

// A task is work on a row that was found outside any transaction, so it must read the row again.
type task struct {
	lane   *lane // nil if there is nothing to do
	size   int   // how many things it deletes, if more than one
	expect []key
	apply  func(*txn)
	clears Cursor // the log is deleted up to here
}

// streamTask returns a task for a row whose key has an alias after the table's byte.
func (s *shard) streamTask(k key, apply func(*txn, *stream)) task {
	id := s.names.Load().streamOf(k)
	return task{lane: s.laneOf(id), expect: []key{k, streamKey(alias(k[1:]))}, apply: func(t *txn) { apply(t, t.stream(id)) }}
}

// entryTask returns a task for a row of the log.
func (s *shard) entryTask(k key, entry entryRecord, apply func(*txn, Cursor)) task {
	const piecesAsOne = 16 // deleting a piece needs no read
	return task{
		lane: s.laneOf(entry.Stream), size: int(message.Chunks(entry.Size) / piecesAsOne),
		expect: []key{k, streamKey(s.alias(entry.Stream))}, apply: func(t *txn) { apply(t, Cursor(lastNumber(k))) },
	}
}

// removal returns the task that deletes the oldest row of the log.
func (s *shard) removal(k key, entry entryRecord) task {
	work := s.entryTask(k, entry, func(t *txn, cursor Cursor) { t.remove(cursor) })
	work.clears = Cursor(lastNumber(k))
	return work
}

// each performs the tasks for all the rows in [from, to), a page at a time. check may be nil.
func (s *shard) each(ctx context.Context, from, to key, check func(*txn) error, taskOf func(kv.Pair) (task, error)) error {
	var result outcome
	for from != nil {
		next, _, err := s.onePage(ctx, from, to, deleteStep*len(s.lanes), check, taskOf)
		if from = next; !result.note(err) {
			break
		}
	}
	return result.err()
}

// onePage performs the tasks for the first rows in [from, to). It returns where the rest begin,
// or nil, and how many tasks there were. It does so with kv.ErrDamaged too, having done all that it could.
func (s *shard) onePage(ctx context.Context, from, to key, limit int, check func(*txn) error, taskOf func(kv.Pair) (task, error)) (next key, count int, _ error) {
	var result outcome
	pairs, err := s.db.Scan(ctx, from, to, limit)
	result.note(err)
	if damage, ok := errors.AsType[*kv.DamageError](err); ok {
		pairs = damage.Before
		next, err = damage.Resume()
		result.note(err)
	} else if len(pairs) > 0 && stoppedShort(pairs, limit) {
		next = after(pairs[len(pairs)-1].Key)
	}
	var tasks []task
	var cleared span
	for _, pair := range pairs {
		if work, err := taskOf(pair); !result.note(err) {
			return nil, 0, result.err()
		} else if work.lane != nil {
			tasks, cleared.to = append(tasks, work), max(cleared.to, work.clears)
		}
	}
	s.log.ledger.unread.noteDeleting(cleared)
	result.note(inLanes(s, tasks, func(work task) *lane { return work.lane }, func(l *lane, tasks []task) error {
		return l.perform(ctx, tasks, check)
	}))
	return next, len(tasks), result.err()
}

// perform commits tasks in order, a deleteStep at a time.
func (l *lane) perform(ctx context.Context, tasks []task, check func(*txn) error) error {
	var result outcome
	for len(tasks) > 0 && result.failure == nil {
		count := 0
		for size := 0; count < len(tasks) && size < l.place.part(deleteStep); count++ {
			size += max(tasks[count].size, 1)
		}
		aroundDamage(tasks[:count], func(step []task) error { return l.performStep(ctx, step, check) }, func(_ []task, err error) { result.note(err) })
		tasks = tasks[count:]
	}
	return result.err()
}

func (l *lane) performStep(ctx context.Context, step []task, check func(*txn) error) error {
	var op operation
	for _, work := range step {
		op.expect, op.bytes = append(op.expect, work.expect...), op.bytes+max(work.size, 1)*groupBytes/4/deleteStep
	}
	_, err := transact(ctx, l, op, func(t *txn) (any, error) {
		if check != nil {
			if err := check(t); err != nil {
				return nil, err
			}
		}
		for _, work := range step {
			work.apply(t)
		}
		return nil, nil
	})
	return err
}

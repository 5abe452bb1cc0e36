package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"lanternpost/internal/base/kv"
)

// mergedLog is what the shards have in common. Each issues cursors of its own, and the log is all of
// theirs in one order. A reader first makes every shard pass the newest head of any, so that none
// can later add an entry behind it.
type mergedLog struct {
	dbs      []kv.DB
	ledger   *ledger
	surveyed atomic.Bool                // this process has seen every database's place and head
	readable atomic.Pointer[settledLog] // the last that Read has seen

	mu     sync.Mutex
	newest Cursor        // that this process has seen
	grown  chan struct{} // closed when the log may have grown; made on demand
}

// see notes a shard's head. One database alone has only its own to go by.
func (m *mergedLog) see(head Cursor) {
	if len(m.dbs) > 1 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.newest = max(m.newest, head)
	}
}

func (m *mergedLog) newestSeen() Cursor {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.newest
}

// lookAtHeads returns the newest cursor that any of several databases has issued, or 0 if there is only one.
func (m *mergedLog) lookAtHeads(ctx context.Context) (Cursor, error) {
	if len(m.dbs) == 1 {
		return 0, nil
	}
	keys, heads := make([]key, kv.Lanes+kv.Seats), make([]Cursor, len(m.dbs))
	for tally := range keys {
		keys[tally] = laneKey(tally)
	}
	err := together(len(m.dbs), func(i int) error {
		rows, err := m.dbs[i].Get(ctx, keys...)
		for _, row := range rows {
			record, damage := decode[laneRecord](row)
			heads[i], err = max(heads[i], record.Head), cmp.Or(err, damage)
			m.see(max(record.Head, record.Floor)) // after a restore, only a floor may show how far readers have been
		}
		return err
	})
	return slices.Max(heads), err
}

func (m *mergedLog) wakeReaders() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.grown != nil {
		close(m.grown)
		m.grown = nil
	}
}

// Databases returns how many there are.
func (store *Store) Databases() int { return len(store.shards) }

// Grown returns a channel that is closed when there may be more to read.
func (store *Store) Grown() <-chan struct{} {
	m := &store.log
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.grown == nil {
		m.grown = make(chan struct{})
	}
	return m.grown
}

// settledLog is how far the whole log can be read, in stored cursors.
type settledLog struct {
	progress
	spans     []span // of each shard
	head      Cursor // the newest cursor that was issued before it was settled
	after     Cursor // the reader's
	inherited Cursor // see copyRecord
}

// settled is shard.settled for each shard, and checks a reader's cursor. All the spans
// end after all that any shard had saved before the call.
func (store *Store) settled(ctx context.Context, shown Cursor) (log settledLog, err error) {
	defer func() { store.log.ledger.unread.noteRewound(err) }()
	seen, issuer := make([]settlement, len(store.shards)), store.issuer(shown).place.Index
	for stale := true; stale; {
		if log.head, err = store.log.lookAtHeads(ctx); err != nil {
			return log, err
		} else if err := store.inAll(func(i int, s *shard) (err error) {
			seen[i], err = s.settled(ctx, shown, log.head)
			return err
		}); err != nil {
			return log, err
		} else if log.progress, stale, err = store.noticeRestores(ctx, seen); err != nil {
			return log, err
		}
		stale = stale || seen[store.issuer(log.head).place.Index].lostHead || seen[issuer].copy.Numbering != log.Numbering
		for i, s := range store.shards {
			issued, err := s.offerUndeleted(ctx, seen[i].from)
			if stale = stale || issued; err != nil {
				return log, err
			}
		}
	}
	for _, part := range seen {
		if log.spans = append(log.spans, part.span); part.copy.Numbering == log.Numbering {
			log.inherited = max(log.inherited, part.copy.Inherited)
		}
	}
	if len(seen) == 1 {
		log.head = seen[0].to
	}
	if err := store.inAll(func(i int, s *shard) error { return s.recordTerms(ctx, span{seen[i].from, seen[i].head}) }); err != nil {
		return log, err
	} else if log.after, err = log.Numbering.stored(shown); err != nil {
		return log, err
	}
	switch {
	case seen[issuer].unsure:
		return log, log.Numbering.lost(0)
	case seen[issuer].lost && len(seen) == 1:
		return log, store.resumeAt(ctx, log.Numbering, log.after)
	case seen[issuer].lost:
		return log, store.resumeAt(ctx, log.Numbering, log.reached(log.after))
	case log.outruns(log.after):
		if passed, _, err := store.readBetween(ctx, log.reached(log.after), log.after, 1); len(passed) > 0 || err != nil {
			return log, cmp.Or(err, store.resumeAt(ctx, log.Numbering, log.reached(log.after)))
		}
	}
	return log, nil
}

// reached returns how far on the way to a cursor the readers of several databases are known to have come.
func (log settledLog) reached(cursor Cursor) Cursor {
	return max(log.givenBefore(cursor), min(cursor, log.inherited))
}

// outruns reports whether a cursor could be from other copies of several databases, which have all
// been replaced since: these recall no reader that has come so far, and each has begun a term after it.
func (log settledLog) outruns(cursor Cursor) bool {
	return len(log.spans) > 1 && log.reached(cursor) < cursor && !slices.ContainsFunc(log.spans, func(part span) bool { return part.from <= cursor })
}

// resumeAt returns the LostError for a reader that has had all up to a cursor. It resumes from one that its
// issuer knows, with no entry in between.
func (store *Store) resumeAt(ctx context.Context, n numbering, had Cursor) error {
	known := make([]Cursor, len(store.shards))
	if err := store.inAll(func(i int, s *shard) (err error) {
		count := Cursor(len(known))
		own := had - min(had, (had+count-Cursor(i))%count)
		known[i], err = transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (Cursor, error) { return t.lastKnown(own), nil })
		return err
	}); err != nil {
		return err
	}
	return n.lost(slices.Max(known))
}

// newestCursor is settled, with a head that any reader may start from.
func (store *Store) newestCursor(ctx context.Context) (settledLog, error) {
	log, err := store.settled(ctx, 0)
	if err != nil || !log.outruns(log.head) {
		return log, err
	} else if err := store.shards[0].lanes[0].change(ctx, operation{}, func(t *txn) { t.nextCursor() }); errors.Is(err, kv.ErrFull) {
		return log, nil
	} else if err != nil {
		return log, err
	}
	return store.settled(ctx, 0)
}

// endOfAll returns how far every shard is settled.
func endOfAll(spans []span) Cursor {
	return slices.MinFunc(spans, func(a, b span) int { return cmp.Compare(a.to, b.to) }).to
}

// checkElsewhere checks a cursor that s is going to use, if it is another shard's.
func (store *Store) checkElsewhere(ctx context.Context, s *shard, cursor Cursor) error {
	if store.issuer(cursor) == s || cursor == 0 {
		return nil
	}
	_, err := store.settled(ctx, cursor)
	return err
}

// Read returns the next entries after a cursor to the service: at most limit, and about 4 MiB.
func (store *Store) Read(ctx context.Context, after Cursor, limit int) ([]Entry, error) {
	for {
		log, entries, err := store.nextPage(ctx, after, limit)
		if err == nil && len(log.spans) > 1 && len(entries) > 0 {
			err = store.noteGiven(ctx, log, span{log.after, entries[len(entries)-1].Cursor})
		} else if err == nil && len(log.spans) > 1 && log.after > log.Given {
			err = store.noteGiven(ctx, log, span{log.after, log.after})
		}
		if err == nil {
			_ = entries
		}
		if err == nil {
			store.log.ledger.unread.notePage(log.after, entries)
			return log.Numbering.show(entries), nil
		} else if !errors.Is(err, errNewTerm) {
			return nil, err
		}
		store.log.readable.Store(nil)
	}
}

func (store *Store) nextPage(ctx context.Context, shown Cursor, limit int) (settledLog, []Entry, error) {
	// A reader that is a page behind what is known to be settled need not wait for the lanes.
	if known := store.log.readable.Load(); known != nil {
		after, err := known.Numbering.stored(shown)
		issuer, to := store.issuer(after), endOfAll(known.spans)
		issuer.mu.Lock()
		term := issuer.readable
		issuer.mu.Unlock()
		if err == nil && term == known.spans[issuer.place.Index] && after >= term.from && after < to && to-after >= Cursor(limit) {
			if entries, full, err := store.readOffering(ctx, after, to, limit); full || err != nil {
				log := *known
				log.after = after
				return log, entries, err
			}
		}
	}
	log, err := store.settled(ctx, shown)
	if err != nil {
		return log, nil, err
	}
	store.log.readable.Store(&log)
	for i, s := range store.shards {
		s.mu.Lock()
		s.readable = log.spans[i]
		s.mu.Unlock()
	}
	entries, _, err := store.readOffering(ctx, log.after, endOfAll(log.spans), limit)
	return log, entries, err
}

// readBetween returns the first entries after one cursor and up to another. full means that there may be more.
//
// Each shard is asked for little more than its share. The page ends where the first of them stopped short.
func (store *Store) readBetween(ctx context.Context, after, to Cursor, limit int) (entries []Entry, full bool, _ error) {
	const spare = 64
	share := min(limit, limit/len(store.shards)+spare)
	parts, ends := make([][]Entry, len(store.shards)), make([]Cursor, len(store.shards))
	if err := store.inAll(func(i int, s *shard) (err error) {
		var more bool
		parts[i], more, err = s.page(ctx, after, func(after Cursor) ([]kv.Pair, bool, error) {
			pairs, err := s.db.Scan(ctx, logKey(after+1), logKey(to+1), share)
			return pairs, stoppedShort(pairs, share), err
		})
		if ends[i] = to; more {
			ends[i] = parts[i][len(parts[i])-1].Cursor
		}
		return err
	}); err != nil {
		return nil, false, err
	}
	entries = slices.Concat(parts...)
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Cursor, b.Cursor) })
	count, end := 0, slices.Min(ends)
	for size := 0; count < min(len(entries), limit) && entries[count].Cursor <= end && size < kv.ScanBytes; count++ {
		size += len(entries[count].Body)
	}
	return entries[:count], count < len(entries) || end < to, nil
}

// stoppedShort reports whether a scan may have ended before its range did.
func stoppedShort(pairs []kv.Pair, limit int) bool {
	size := 0
	for _, pair := range pairs {
		size += len(pair.Value)
	}
	return len(pairs) == limit || size >= kv.ScanBytes/2 // a database may count sizes with its own overhead
}

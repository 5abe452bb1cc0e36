package store

import (
	"cmp"
	"context"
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
	surveyed atomic.Bool // this process has seen every database's place and head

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

// settledLog is how far the whole log can be read.
type settledLog struct {
	spans   []span     // of each shard
	head    Cursor     // the newest cursor that was issued before it was settled
	restore copyRecord // of the database that was restored last
}

// settled is shard.settled for each shard, and checks a reader's cursor. All the spans
// end after all that any shard had saved before the call.
func (store *Store) settled(ctx context.Context, after Cursor, reader Reader) (log settledLog, _ error) {
	seen := make([]settlement, len(store.shards))
	for stale := true; stale; {
		var err error
		if log.head, err = store.log.lookAtHeads(ctx); err != nil {
			return log, err
		} else if err := store.inAll(func(i int, s *shard) (err error) {
			seen[i], err = s.settled(ctx, after, log.head)
			return err
		}); err != nil {
			return log, err
		} else if stale, err = store.noticeRestores(ctx, seen); err != nil {
			return log, err
		}
		stale = stale || seen[store.issuer(log.head).place.Index].lostHead != nil
	}
	for _, part := range seen {
		if log.spans = append(log.spans, part.span); part.copy.Restored > log.restore.Restored {
			log.restore = part.copy
		}
	}
	if len(seen) == 1 {
		log.head = seen[0].to
		return log, cmp.Or(seen[0].lost, store.shards[0].recordTerms(ctx, seen[0].span))
	}
	lost := &LostError{Restored: log.restore.Restored}
	switch {
	case seen[store.issuer(after).place.Index].lost != nil:
		return log, lost
	case !log.restore.doubts(after, reader):
		return log, nil
	case reader.Exact:
		return log, lost
	}
	return log, cmp.Or[error](store.changeDoubt(ctx, lost.Restored, func(r *copyRecord) { r.refuse(after) }), lost)
}

// endOfAll returns how far every shard is settled.
func endOfAll(spans []span) Cursor {
	return slices.MinFunc(spans, func(a, b span) int { return cmp.Compare(a.to, b.to) }).to
}

// checkElsewhere checks a cursor that s is going to use, if it is another shard's.
func (store *Store) checkElsewhere(ctx context.Context, s *shard, reader Reader, cursor Cursor) error {
	if store.issuer(cursor) == s || cursor == 0 {
		return nil
	}
	_, err := store.settled(ctx, cursor, reader)
	return err
}

// Read returns the next entries after a cursor to the service: at most limit, and about 4 MiB.
func (store *Store) Read(ctx context.Context, after Cursor, limit int) ([]Entry, error) {
	return store.ReadAs(ctx, Reader{}, after, limit)
}

// ReadAs is Read for any reader.
func (store *Store) ReadAs(ctx context.Context, reader Reader, after Cursor, limit int) ([]Entry, error) {
	// A reader that is a page behind what is known to be settled need not wait for the lanes.
	known, least := make([]span, len(store.shards)), Cursor(0)
	for i, s := range store.shards {
		s.mu.Lock()
		known[i], least = s.readable, max(least, s.restored)
		s.mu.Unlock()
	}
	least = max(least, known[store.issuer(after).place.Index].from)
	if to := endOfAll(known); after >= least && after < to && to-after >= Cursor(limit) {
		if entries, full, err := store.readBetween(ctx, after, to, limit); full || err != nil {
			return entries, err
		}
	}
	log, err := store.settled(ctx, after, reader)
	if err != nil {
		return nil, err
	}
	restored := log.restore.Restored
	for i, s := range store.shards {
		s.mu.Lock()
		s.readable, s.restored = log.spans[i], restored
		s.mu.Unlock()
	}
	entries, _, err := store.readBetween(ctx, after, endOfAll(log.spans), limit)
	if len(entries) > 0 && after < restored && !reader.Exact {
		return store.giveAgain(ctx, log.restore, entries)
	}
	return entries, err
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

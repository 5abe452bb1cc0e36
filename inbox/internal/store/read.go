package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// entriesAtOnce bounds the memory of one read by keys, since each entry may be as large as a chunk.
const entriesAtOnce = 4 * kv.ScanBytes / message.ChunkSize

// Entry is a message, or a finished attachment.
type Entry struct {
	Place  Place
	ID     MessageID
	Stream message.StreamID
	Time   time.Time
	Number uint64 // 0 for an attachment
	Body   []byte // for an attachment, its name
	Size   int64  // of an attachment, or of a message that is stored in pieces
	parts  BodyID
}

// Ref returns what names the entry.
func (e Entry) Ref() Ref { return NewRef(uint64(e.Place), e.ID) }

func (r entryRecord) at(place Place) Entry {
	return Entry{place, r.id(place), r.Stream, timeOf(r.Time), r.Number, r.Tail, r.Size, r.Body}
}

// isNamedBy is for the entry in the ref's place.
func (r entryRecord) isNamedBy(ref Ref) bool { return ref.Names(r.id(ref.Place())) }

// placeOf returns the place of a row of the log, or of a stream's index.
func placeOf(row kv.Pair) Place { return Place(lastNumber(row.Key)) }

// rowsAt returns the log's rows in some places, without those that are empty.
func rowsAt(ctx context.Context, from kv.Reader, places []Place) (rows []kv.Pair, _ error) {
	keys := make([]key, len(places))
	for i, place := range places {
		keys[i] = logKey(place)
	}
	values, err := from.Get(ctx, keys...)
	if err != nil {
		return nil, err
	}
	for i, value := range values {
		if value != nil {
			rows = append(rows, kv.Pair{Key: keys[i], Value: value})
		}
	}
	return rows, nil
}

// stoppedShort reports whether a scan may have ended before its range did.
func stoppedShort(pairs []kv.Pair, limit int) bool {
	size := 0
	for _, pair := range pairs {
		size += len(pair.Value)
	}
	return len(pairs) == limit || size >= kv.ScanBytes/2 // a database may count sizes with its own overhead
}

// entriesIn returns the entries in the log's first rows, about 4 MiB with their bodies. It leaves out one whose body has just been deleted.
// It also leaves out one whose body is damaged, and fails if that leaves none. The rest of its stream is left out too, until the
// body is given up, or if the reader goes by a cursor and would never come back to it.
func (s *shard) entriesIn(ctx context.Context, rows []kv.Pair, byCursor bool) (entries []Entry, _ error) {
	var large []int
	var bodies []content
	for i, size := 0, 0; i < len(rows) && size < kv.ScanBytes; i++ {
		record, err := decode[entryRecord](rows[i].Value)
		if err != nil {
			return nil, err
		} else if record.Number != 0 && record.Size != 0 {
			large, bodies, size = append(large, i), append(bodies, record.content), size+int(record.Size)
		}
		record.Tail = slices.Clone(record.Tail) // the row may be the cache's own
		entries, size = append(entries, record.at(placeOf(rows[i]))), size+len(record.Tail)
	}
	joined, damage, err := s.joinSound(kv.Glancing(ctx), bodies) // a body never changes, and a transaction has just shown its place
	if err != nil {
		return nil, err
	}
	for i, at := range slices.Backward(large) {
		record, _ := decode[entryRecord](rows[at].Value)
		if entry := entries[at]; damage[i] != nil {
			_ = s.lose(ctx, entry, 0, errors.Is(damage[i], kv.ErrReadFailed)) // else the next read does
			holdsUp := !record.GivenUp || byCursor
			others := slices.DeleteFunc(entries[at:], func(e Entry) bool { return e.Place == entry.Place || holdsUp && e.Stream == entry.Stream })
			if entries = entries[:at+len(others)]; len(entries) == 0 {
				return nil, damagedMessage(damage[i], entry.Ref())
			}
		} else if entries[at].Body = joined[i]; joined[i] == nil {
			entries = slices.Delete(entries, at, at+1)
		} else if record.Spoilt {
			if err := s.acquit(ctx, entry); err != nil {
				return nil, err
			}
		}
	}
	return entries, nil
}

// ReadStream returns a stream's next entries after one, or with the zero Ref its first: at most limit, and about
// 4 MiB. That one may have been deleted. If its place shows that a restore has taken it, the stream is read from the
// start. But a restore need not show, so only Next promises every message.
func (store *Store) ReadStream(ctx context.Context, id message.StreamID, after Ref, limit int) ([]Entry, error) {
	call := readStreamCall{stream: id, after: after, limit: limit}
	err := store.do(ctx, store.of(id), &call)
	return call.page, err
}

func (s *shard) readStream(ctx context.Context, id message.StreamID, after Ref, limit int) ([]Entry, error) {
	if after != (Ref{}) {
		if err := after.check(); err != nil {
			return nil, err
		}
	}
	for passed := Place(0); ; { // again if all that it found was deleted meanwhile
		places, err := onStream(ctx, s, id, operation{looks: true}, func(t *txn, stream *stream) ([]Place, error) {
			if !stream.exists() {
				return nil, ErrNotFound
			}
			from := after.Place()
			if entry, held := load[entryRecord](t, logKey(from)); held && (entry.Stream != id || !entry.isNamedBy(after)) || from > t.Head || !s.issues(from) {
				from = 0
			}
			return t.placesOf(stream, max(from, passed), t.Head, limit), nil
		})
		if len(places) == 0 || err != nil {
			return nil, err
		}
		var rows []kv.Pair
		passed = places[0]
		for size := 0; len(places) > 0 && size < kv.ScanBytes; {
			part := places[:min(len(places), entriesAtOnce)]
			more, err := rowsAt(ctx, s.db, part)
			if err != nil {
				return nil, err
			}
			for _, row := range more {
				rows, size = append(rows, row), size+len(row.Value)
			}
			places = places[len(part):]
		}
		entries, err := s.entriesIn(ctx, rows, true)
		// A restore between the reads may have given a place to another stream.
		if entries = slices.DeleteFunc(entries, func(e Entry) bool { return e.Stream != id }); len(entries) > 0 || err != nil {
			return entries, err
		}
	}
}

// placesOf returns the first places of a stream's entries after one and up to another, without this commit's changes.
func (t *txn) placesOf(s *stream, after, through Place, limit int) (places []Place) {
	stored, _ := decode[streamRecord](s.stored) // as a scan sees it
	if stored.Entries > int64(len(stored.Newest)) {
		for _, row := range t.scan(indexKey(s.alias, after+1), indexKey(s.alias, through+1), limit) {
			places = append(places, placeOf(row))
		}
	}
	for _, entry := range stored.Newest {
		if entry.Place > after && entry.Place <= through && len(places) < limit {
			places = append(places, entry.Place)
		}
	}
	return places
}

// named returns the rows of the log that some refs name. A deletion must be durable before it is
// reported, so if any ref names nothing, they are looked for again in a transaction.
func (s *shard) named(ctx context.Context, refs sortedRefs) (rows []kv.Pair, _ error) {
	if s.peek(func(t *txn) { rows, t.err = refs.namedAt(ctx, t.snapshot.from, refs.places()) }) {
		return rows, nil
	}
	if rows, err := refs.namedAt(ctx, s.db, refs.places()); len(rows) == len(refs) || err != nil {
		return rows, err
	}
	return transact(ctx, s.lane, operation{looks: true}, func(t *txn) ([]kv.Pair, error) {
		rows, err := refs.namedAt(t.snapshot.ctx, t.snapshot.from, refs.places())
		t.note(err)
		return rows, nil
	})
}

// entry returns the entry that a ref names.
func (s *shard) entry(ctx context.Context, ref Ref) (none entryRecord, _ error) {
	if err := ref.check(); err != nil {
		return none, err
	}
	rows, err := s.named(ctx, sortedRefs{ref})
	if len(rows) == 0 || err != nil {
		return none, cmp.Or(err, ErrNotFound)
	}
	return decode[entryRecord](rows[0].Value)
}

// Attachment returns the attachment that a ref names.
func (store *Store) Attachment(ctx context.Context, ref Ref) (Entry, error) {
	call := entryCall{ref: ref}
	err := store.do(ctx, store.issuer(ref.Place()), &call)
	if err == nil && call.entry.Number != 0 {
		err = ErrNotFound
	}
	return call.entry, err
}

// Chunk returns one piece of an attachment's content.
func (store *Store) Chunk(ctx context.Context, attachment Entry, index int64) ([]byte, error) {
	shard := store.of(attachment.Stream)
	piece, err := store.pieceIn(ctx, shard, attachment.parts, index)
	if errors.Is(err, kv.ErrDamaged) {
		_ = store.do(ctx, shard, &spoilCall{entry: attachment, index: index, mayPass: errors.Is(err, kv.ErrReadFailed)}) // else the next read does
		return nil, damagedMessage(err, attachment.Ref())
	} else if errors.Is(err, ErrNotFound) && index < message.Chunks(attachment.Size) {
		_ = store.do(ctx, shard, &spoilCall{entry: attachment, index: index}) // unless it has been deleted
	}
	return piece, err
}

func (store *Store) pieceIn(ctx context.Context, shard int, body BodyID, index int64) ([]byte, error) {
	call := pieceCall{body: body, index: index}
	err := store.do(ctx, shard, &call)
	return call.piece, err
}

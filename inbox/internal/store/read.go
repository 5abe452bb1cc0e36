package store

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Entry is a message, or a finished attachment.
type Entry struct {
	Cursor Cursor
	ID     MessageID
	Stream message.StreamID
	Time   time.Time
	Number uint64 // 0 for an attachment
	Body   []byte // for an attachment, its name
	Size   int64  // of an attachment, or of a message that is stored in pieces
	parts  BodyID

	byCursor bool // its ID is
}

// timeOf turns a stored time into a time.Time, and 0 into the zero Time.
func timeOf(stored int64) time.Time {
	if stored == 0 {
		return time.Time{}
	}
	return time.UnixMilli(stored).UTC()
}

func (r entryRecord) at(cursor Cursor) Entry {
	return Entry{cursor, r.id(cursor), r.Stream, timeOf(r.Time), r.Number, r.Tail, r.Size, r.Body, r.ID == MessageID{}}
}

// ReadStream is Read for one stream.
func (store *Store) ReadStream(ctx context.Context, id message.StreamID, after Cursor, limit int) ([]Entry, error) {
	s := store.of(id)
	if err := store.checkElsewhere(ctx, s, after); err != nil {
		return nil, err
	}
	var n numbering
	entries, _, err := s.page(ctx, 0, func(deleted Cursor) (pairs []kv.Pair, _ bool, _ error) {
		cursors, err := s.cursorsOf(ctx, id, func(t *txn) (from Cursor, err error) {
			n, from, err = t.stored(after)
			return max(from, deleted), err
		}, maxCursor, limit)
		for size := 0; err == nil && len(pairs) < len(cursors) && size < kv.ScanBytes; {
			var keys []key
			for _, cursor := range cursors[len(pairs):min(len(cursors), len(pairs)+entriesAtOnce)] {
				keys = append(keys, logKey(cursor))
			}
			var values [][]byte
			values, err = s.db.Get(ctx, keys...)
			for i, value := range values {
				pairs, size = append(pairs, kv.Pair{Key: keys[i], Value: value}), size+len(value)
			}
		}
		return pairs, true, err
	})
	store.log.ledger.unread.noteStreamPage(entries)
	return n.show(entries), err
}

// entriesAtOnce bounds the memory of ReadStream, since each entry may be as large as a chunk.
const entriesAtOnce = 4 * kv.ScanBytes / message.ChunkSize

// cursorsOf returns the first cursors of a stream's entries that are after the one that from returns, and up to another.
func (s *shard) cursorsOf(ctx context.Context, id message.StreamID, from func(*txn) (Cursor, error), through Cursor, limit int) ([]Cursor, error) {
	var term span
	cursors, err := onStream(ctx, s, id, operation{looks: true, expect: []key{in(tableCopy)}}, func(t *txn, stream *stream) (cursors []Cursor, _ error) {
		term = span{t.Term.Start, t.Head}
		after, err := from(t)
		if err != nil {
			return nil, err
		} else if !stream.exists() {
			return nil, ErrNotFound
		}
		stored, _ := decode[streamRecord](stream.stored) // as a scan sees it, without this commit's changes
		if stored.Entries > int64(len(stored.Newest)) {
			for _, pair := range t.scan(indexKey(stream.alias, after+1), indexKey(stream.alias, through+1), limit) {
				cursors = append(cursors, Cursor(lastNumber(pair.Key)))
			}
		}
		for _, entry := range stored.Newest {
			if entry.Place > after && entry.Place <= through && len(cursors) < limit {
				cursors = append(cursors, entry.Place)
			}
		}
		return cursors, nil
	})
	if err != nil {
		return nil, err
	}
	return cursors, s.recordTerms(ctx, term)
}

// page returns the first entries that next finds in the log after a cursor, with their bodies. Both report
// whether there may be more.
func (s *shard) page(ctx context.Context, after Cursor, next func(after Cursor) ([]kv.Pair, bool, error)) (entries []Entry, more bool, _ error) {
	for len(entries) == 0 { // again if all that it found was deleted meanwhile
		pairs, stopped, err := next(after)
		if len(pairs) == 0 || err != nil {
			return nil, false, err
		}
		var large []int
		var bodies []content
		for i, size := 0, 0; i < len(pairs) && size < kv.ScanBytes; i++ {
			after = Cursor(lastNumber(pairs[i].Key))
			record, err := decode[entryRecord](pairs[i].Value)
			if err != nil {
				return nil, false, err
			} else if pairs[i].Value == nil {
				continue
			}
			if record.Number != 0 && record.Size != 0 {
				large, bodies, size = append(large, len(entries)), append(bodies, record.content), size+int(record.Size)
			}
			entries, size = append(entries, record.at(after)), size+len(record.Tail)
		}
		more = stopped || after != Cursor(lastNumber(pairs[len(pairs)-1].Key))
		joined, err := s.join(ctx, bodies)
		if err != nil {
			return nil, false, err
		}
		for i, body := range slices.Backward(joined) {
			if entries[large[i]].Body = body; body == nil {
				entries = slices.Delete(entries, large[i], large[i]+1)
			}
		}
	}
	return entries, more, nil
}

// entry returns the entry that a reader names, and its stored cursor. A deletion must be durable before it is reported.
func (s *shard) entry(ctx context.Context, shown Cursor) (entry entryRecord, stored Cursor, err error) {
	if entry, err = fetch[entryRecord](ctx, s, logKey(shown)); !errors.Is(err, ErrNotFound) {
		return entry, shown, err
	}
	type named struct {
		entry  entryRecord
		stored Cursor
	}
	found, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (named, error) {
		stored := t.entryNamed(shown)
		if entry, found := load[entryRecord](t, logKey(stored)); found {
			return named{entry, stored}, nil
		}
		return named{}, ErrNotFound
	})
	return found.entry, found.stored, err
}

// Attachment returns the attachment at a cursor.
func (store *Store) Attachment(ctx context.Context, cursor Cursor) (Entry, error) {
	record, stored, err := store.issuer(cursor).entry(ctx, cursor)
	if err == nil && record.Number != 0 {
		err = ErrNotFound
	}
	entry := record.at(stored)
	entry.Cursor = cursor
	return entry, err
}

// Chunk returns one piece of an attachment's content, or io.EOF after the last.
func (store *Store) Chunk(ctx context.Context, attachment Entry, index int64) ([]byte, error) {
	s := store.of(attachment.Stream)
	if index >= message.Chunks(attachment.Size) {
		return nil, io.EOF
	}
	return s.need(ctx, pieceKey(attachment.parts, index))
}

package store

import (
	"bytes"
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
	return n.show(store.log.ledger.keepOldIDs(entries)), err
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
			if entry.Cursor > after && entry.Cursor <= through && len(cursors) < limit {
				cursors = append(cursors, entry.Cursor)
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

// Summary describes a stream.
type Summary struct {
	ID           message.StreamID `json:"id"`
	Messages     int64            `json:"messages"`      // held now, attachments included
	Bytes        int64            `json:"bytes"`         // of its messages and replies
	ReplyBytes   int64            `json:"reply_bytes"`   // of those, the replies', which have a quota of their own
	Replies      uint64           `json:"replies"`       // ever made
	RepliesTaken uint64           `json:"replies_taken"` // the last that the source's application has stored, or stored word of
	// RepliesReceived counts those that it has whole. That leaves out one that was deleted first, and a file until it is downloaded.
	RepliesReceived uint64    `json:"replies_received"`
	KeysForgotten   uint64    `json:"keys_forgotten"` // how many of its replies' first keys may count as new if they come again
	Lost            uint64    `json:"lost"`           // messages that a restore took, and that the source went on after
	Active          time.Time `json:"active"`         // of the newest message held, or zero
	Expires         time.Time `json:"expires"`
	Banned          bool      `json:"banned"`
	// RepliesLost counts the confirmed replies that restores took, as far as this machine's folder recalls them.
	// One that has been posted again under its key, and has its old number, does not count.
	RepliesLost    uint64 `json:"replies_lost"`
	FirstReplyLost uint64 `json:"first_reply_lost"` // the lowest number that one of those had
}

// Streams returns the next streams in the order of their IDs.
func (store *Store) Streams(ctx context.Context, last message.StreamID, limit int) ([]Summary, error) {
	parts := make([][]Summary, len(store.shards))
	if err := store.inAll(func(i int, s *shard) (err error) {
		parts[i], err = s.streams(ctx, last, limit)
		return err
	}); err != nil {
		return nil, err
	}
	all := slices.Concat(parts...)
	slices.SortFunc(all, func(a, b Summary) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return all[:min(len(all), limit)], nil
}

func (s *shard) streams(ctx context.Context, last message.StreamID, limit int) (summaries []Summary, _ error) {
	for from := after(rosterKey(last)); len(summaries) < limit; {
		roster, err := s.db.Scan(ctx, from, in(tableRoster).end(), max(limit, deleteStep))
		if len(roster) == 0 {
			return summaries, err
		}
		from = after(roster[len(roster)-1].Key)
		op, ids := operation{looks: true}, make([]message.StreamID, len(roster))
		for i, pair := range roster {
			ids[i] = message.StreamID(pair.Key[1:])
			a := s.alias(ids[i])
			op.expect = append(op.expect, streamKey(a), arrivalsKey(a))
		}
		if err := s.markUnheard(ctx, ids); err != nil {
			return nil, err
		}
		pasts := s.log.numbers.pastOf(ids)
		page, err := transact(ctx, s.onlooker, op, func(t *txn) (page []Summary, _ error) {
			for i, id := range ids {
				if r := t.stream(id); r.exists() {
					lost, firstLost := pasts[i].lost(r.Replies.Count)
					page = append(page, Summary{
						r.id, r.Entries, r.Sent.Bytes + r.Received.Bytes, r.Received.Bytes, r.Replies.Count, r.Kept, t.arrivals(r).count(r.Kept), r.keysForgotten(), r.Lost,
						timeOf(r.active()), r.Expiry.Start(), r.Banned, lost, firstLost,
					})
				}
			}
			return page, nil
		})
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, page...)
	}
	return summaries[:limit], nil
}

// Status describes the whole store.
type Status struct {
	Head Cursor `json:"head"` // the newest cursor
	// Restored is 0 until a restore makes the inbox renumber its log, and then what it has added to every cursor.
	Restored Cursor `json:"restored"`
	Bytes    int64  `json:"bytes"` // all that is stored, which counts against the capacity
	// Remembered is the part of Bytes that deleting does not free: the streams' own records, and
	// what recognises the retries of their last messages, replies and files.
	Remembered int64 `json:"remembered"`
	Room       int64 `json:"room"` // bytes that it will still accept
	// LossClaims counts connections that showed a receipt for something that the
	// store does not have. Anyone can claim one falsely.
	LossClaims uint64 `json:"loss_claims"`
	// WorkBits is the proof of work that this process asks of a new stream, or 0.
	WorkBits uint8 `json:"work_bits"`
}

// Status returns the store's totals.
func (store *Store) Status(ctx context.Context) (Status, error) {
	log, err := store.newestCursor(ctx)
	if err != nil {
		return Status{}, err
	}
	sum := Status{Head: log.head + log.Numbering.shift(), Restored: log.Numbering.shift()}
	for _, s := range store.shards {
		part, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (Status, error) {
			return Status{0, 0, t.Bytes, t.Remembered, t.free(), t.LossClaims, s.price(t)}, nil
		})
		if err != nil {
			return Status{}, err
		}
		sum = Status{
			sum.Head, sum.Restored, sum.Bytes + part.Bytes, sum.Remembered + part.Remembered, sum.Room + part.Room,
			sum.LossClaims + part.LossClaims, max(sum.WorkBits, part.WorkBits),
		}
	}
	return sum, nil
}

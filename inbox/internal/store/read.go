package store

import (
	"context"
	"errors"
	"io"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Entry is a message, or a finished attachment.
type Entry struct {
	Cursor Cursor
	Stream message.StreamID
	Time   time.Time
	Number uint64 // 0 for an attachment
	Body   []byte // for an attachment, its name
	Size   int64  // of an attachment, or of a message that is stored in pieces
	parts  [16]byte
}

// timeOf turns a stored time into a time.Time, and 0 into the zero Time.
func timeOf(stored int64) time.Time {
	if stored == 0 {
		return time.Time{}
	}
	return time.UnixMilli(stored).UTC()
}

func decodeEntry(pair kv.Pair) (Entry, error) {
	record, body, err := decode[entryRecord](pair.Value)
	return Entry{Cursor(key(pair.Key).lastNumber()), record.Stream, timeOf(record.Time), record.Number, body, record.Size, record.Parts}, err
}

// Read returns the next entries after a cursor: at most limit, and about 4 MiB.
func (s *Store) Read(ctx context.Context, after Cursor, limit int) ([]Entry, error) {
	head, err := s.durableHead(ctx, after, true)
	if err != nil {
		return nil, err
	}
	return s.page(ctx, in(tableLog).cursor(after+1), in(tableLog).cursor(head+1), limit, decodeEntry)
}

// ReadStream is Read for one stream.
func (s *Store) ReadStream(ctx context.Context, id message.StreamID, after Cursor, limit int) ([]Entry, error) {
	head, err := s.durableHead(ctx, after, false)
	if err != nil {
		return nil, err
	}
	from, to := in(tableIndex).id(id).cursor(after+1), in(tableIndex).id(id).cursor(head+1)
	return s.page(ctx, from, to, limit, func(pair kv.Pair) (Entry, error) {
		return s.entry(ctx, Cursor(key(pair.Key).lastNumber()))
	})
}

// page returns the entries that the first pairs of a range stand for, with their bodies.
func (s *Store) page(ctx context.Context, from, to key, limit int, entryOf func(kv.Pair) (Entry, error)) (entries []Entry, _ error) {
	for size := 0; len(entries) == 0; { // again if all that it found was deleted meanwhile
		pairs, err := s.db.Scan(ctx, from, to, limit)
		if len(pairs) == 0 {
			return nil, err
		}
		for i := 0; i < len(pairs) && size < kv.ScanBytes; i++ {
			entry, err := entryOf(pairs[i])
			if err == nil && entry.Number != 0 && entry.Size != 0 {
				entry.Body, err = s.join(ctx, entry.Stream, entry.parts, entry.Size)
			}
			if err == nil {
				entries, size = append(entries, entry), size+len(entry.Body)
			} else if !errors.Is(err, ErrNotFound) {
				return nil, err
			}
		}
		from = append(pairs[len(pairs)-1].Key, 0)
	}
	return entries, nil
}

func (s *Store) entry(ctx context.Context, cursor Cursor) (Entry, error) {
	k := in(tableLog).cursor(cursor)
	value, err := s.need(ctx, k)
	if err != nil {
		return Entry{}, err
	}
	return decodeEntry(kv.Pair{Key: k, Value: value})
}

// Attachment returns the attachment at a cursor.
func (s *Store) Attachment(ctx context.Context, cursor Cursor) (Entry, error) {
	entry, err := s.entry(ctx, cursor)
	if err == nil && entry.Number != 0 {
		err = ErrNotFound
	}
	return entry, err
}

// Chunk returns one piece of an attachment's content, or io.EOF after the last.
func (s *Store) Chunk(ctx context.Context, attachment Entry, index int64) ([]byte, error) {
	if index >= message.Chunks(attachment.Size) {
		return nil, io.EOF
	}
	return s.need(ctx, chunkKey(attachment.Stream, attachment.parts, index))
}

// Summary describes a stream.
type Summary struct {
	ID           message.StreamID `json:"id"`
	Messages     int64            `json:"messages"`      // held now, attachments included
	Bytes        int64            `json:"bytes"`         // counted against the quota
	Replies      uint64           `json:"replies"`       // ever made
	RepliesTaken uint64           `json:"replies_taken"` // that the source's application has stored
	Active       time.Time        `json:"active"`        // of the newest message held, or zero
	Expires      time.Time        `json:"expires"`
	Banned       bool             `json:"banned"`
}

// Streams returns the next streams in the order of their IDs.
func (s *Store) Streams(ctx context.Context, after message.StreamID, limit int) ([]Summary, error) {
	return transact(ctx, s, operation{}, func(t *txn) (summaries []Summary, _ error) {
		for _, pair := range t.scan(in(tableStream).id(after).end(), in(tableStream).end(), limit) {
			r, _, err := decode[streamRecord](pair.Value)
			t.note(err)
			summaries = append(summaries, Summary{
				message.StreamID(pair.Key[1:]), r.Entries, r.Bytes, r.LastReply.Number, r.Kept,
				timeOf(r.Active), r.Expiry.Start(), r.Banned,
			})
		}
		return summaries, nil
	})
}

// Status describes the whole store.
type Status struct {
	Head  Cursor `json:"head"`  // the newest cursor
	Bytes int64  `json:"bytes"` // counted against the capacity
	Room  int64  `json:"room"`  // bytes that it will still accept
	// LossClaims counts connections that showed a receipt for something that the
	// store does not have. Anyone can claim one falsely.
	LossClaims uint64 `json:"loss_claims"`
	// WorkBits is the proof of work that this process asks of a new stream, or 0.
	WorkBits uint8 `json:"work_bits"`
}

// Status returns the store's totals.
func (s *Store) Status(ctx context.Context) (Status, error) {
	return transact(ctx, s, operation{}, func(t *txn) (Status, error) {
		return Status{t.Head, t.Bytes, t.free(), t.LossClaims, s.price(t)}, nil
	})
}

package store

import (
	"context"
	"fmt"
	"io"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Cursor is a place in the order in which messages were saved. Cursors only grow,
// with gaps, and stay below 2^53. Zero is before everything.
type Cursor uint64

// LostError means that the store does not know a reader's cursor. Either it has
// lost messages that the reader has seen, or the cursor is from somewhere else.
type LostError struct {
	// Resume is the last cursor before the loss. Reading on from it misses nothing
	// that the store has.
	Resume Cursor
}

func (e *LostError) Error() string {
	return fmt.Sprintf("the inbox does not know this cursor, and may have come back with an old or empty disk; read on from cursor %d", e.Resume)
}

// Entry is a message, or a finished attachment.
type Entry struct {
	Cursor     Cursor
	Stream     message.StreamID
	Time       time.Time
	Number     uint64 // 0 for an attachment
	Body       []byte // for an attachment, its name
	Size       int64  // of an attachment
	attachment message.AttachmentID
}

func decodeEntry(cursor Cursor, value []byte) (Entry, error) {
	record, body, err := decode[entryRecord](value)
	return Entry{cursor, record.Stream, time.UnixMilli(record.Time).UTC(), record.Number, body, record.Size, record.Attachment}, err
}

// durableHead returns the newest cursor that a crash cannot take back, having
// checked that after was really issued.
func (s *Store) durableHead(ctx context.Context, after Cursor) (Cursor, error) {
	return transact(ctx, s, operation{}, func(t *txn) (Cursor, error) {
		if after > t.Head {
			return 0, &LostError{t.Head}
		}
		for _, gap := range t.scan(in(tableGap).cursor(after+1), in(tableGap).end(), 1) {
			if before := Cursor(key(gap.Value).lastNumber()); after > before {
				return 0, &LostError{before}
			}
		}
		return t.Head, nil
	})
}

// Read returns the next entries after a cursor: at most limit, and about 4 MiB.
func (s *Store) Read(ctx context.Context, after Cursor, limit int) ([]Entry, error) {
	head, err := s.durableHead(ctx, after)
	if err != nil {
		return nil, err
	}
	pairs, err := s.db.Scan(ctx, in(tableLog).cursor(after+1), in(tableLog).cursor(head+1), limit)
	if err != nil {
		return nil, err
	}
	entries := make([]Entry, len(pairs))
	for i, pair := range pairs {
		if entries[i], err = decodeEntry(Cursor(key(pair.Key).lastNumber()), pair.Value); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// ReadStream is Read for one stream.
func (s *Store) ReadStream(ctx context.Context, id message.StreamID, after Cursor, limit int) ([]Entry, error) {
	head, err := s.durableHead(ctx, after)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for size := 0; len(entries) == 0; { // again if all that it found was deleted meanwhile
		pairs, err := s.db.Scan(ctx, in(tableIndex).id(id).cursor(after+1), in(tableIndex).id(id).cursor(head+1), limit)
		if len(pairs) == 0 {
			return nil, err
		}
		for _, pair := range pairs {
			after = Cursor(key(pair.Key).lastNumber())
			entry, found, err := s.entry(ctx, after)
			if err != nil {
				return nil, err
			}
			if found {
				entries = append(entries, entry)
			}
			if size += len(entry.Body); size >= kv.ScanBytes {
				break
			}
		}
	}
	return entries, nil
}

func (s *Store) entry(ctx context.Context, cursor Cursor) (_ Entry, found bool, _ error) {
	value, err := s.db.Get(ctx, in(tableLog).cursor(cursor))
	if value == nil {
		return Entry{}, false, err
	}
	entry, err := decodeEntry(cursor, value)
	return entry, true, err
}

// Attachment returns the attachment at a cursor.
func (s *Store) Attachment(ctx context.Context, cursor Cursor) (Entry, error) {
	entry, found, err := s.entry(ctx, cursor)
	if err == nil && (!found || entry.Number != 0) {
		err = ErrNotFound
	}
	return entry, err
}

// Chunk returns one piece of an attachment's content, or io.EOF after the last.
func (s *Store) Chunk(ctx context.Context, attachment Entry, index int64) ([]byte, error) {
	if index >= chunks(attachment.Size) {
		return nil, io.EOF
	}
	chunk, err := s.db.Get(ctx, chunkKey(attachment.Stream, attachment.attachment, index))
	if chunk == nil && err == nil {
		err = ErrNotFound
	}
	return chunk, err
}

// Summary describes a stream.
type Summary struct {
	ID           message.StreamID `json:"id"`
	Messages     int64            `json:"messages"`      // held now, attachments included
	Bytes        int64            `json:"bytes"`         // counted against the quota
	Replies      uint64           `json:"replies"`       // ever made
	RepliesTaken uint64           `json:"replies_taken"` // that the source's application has received
	Active       time.Time        `json:"active"`        // when the source last saved something
	Expires      time.Time        `json:"expires"`
}

// Streams returns the next streams in the order of their IDs.
func (s *Store) Streams(ctx context.Context, after message.StreamID, limit int) ([]Summary, error) {
	return transact(ctx, s, operation{}, func(t *txn) (summaries []Summary, _ error) {
		for _, pair := range t.scan(in(tableStream).id(after).end(), in(tableStream).end(), limit) {
			r, _, err := decode[streamRecord](pair.Value)
			t.note(err)
			summaries = append(summaries, Summary{
				message.StreamID(pair.Key[1:]), r.Entries, r.Bytes, r.LastReply.Number, r.Taken,
				time.UnixMilli(r.Active).UTC(), r.Expiry.Start(),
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
}

// Status returns the store's totals.
func (s *Store) Status(ctx context.Context) (Status, error) {
	return transact(ctx, s, operation{}, func(t *txn) (Status, error) {
		return Status{t.Head, t.Bytes, max(0, min(t.room, t.limits.Capacity-t.Bytes)), t.LossClaims}, nil
	})
}

package store

import (
	"context"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// deleteStep bounds one transaction's deletions, so that receipts keep flowing.
const deleteStep = 256

// Delete deletes the entry at a cursor. A retry of it is still recognised.
func (s *Store) Delete(ctx context.Context, cursor Cursor) error {
	return s.update(ctx, operation{}, func(t *txn) error {
		entry, found := t.entry(cursor)
		if !found {
			return ErrNotFound
		}
		t.remove(entry)
		return nil
	})
}

// Trim deletes every entry up to and including a cursor, and dismisses the replies that
// were made before any later entry.
func (s *Store) Trim(ctx context.Context, through Cursor) error {
	if _, err := s.durableHead(ctx, through, false); err != nil {
		return err // a cursor from before a restore must not delete what came after it
	}
	if err := s.each(ctx, in(tableLog), in(tableLog).cursor(through+1), func(t *txn, pair kv.Pair) bool {
		t.remove(t.decodeEntry(pair))
		return true
	}); err != nil {
		return err
	}
	return s.each(ctx, in(tableUntrimmed), in(tableUntrimmed).cursor(through+1), func(t *txn, pair kv.Pair) bool {
		t.dismiss(t.stream(message.StreamID(pair.Key[9:25])), key(pair.Key).lastNumber())
		return true
	})
}

// DeleteStream deletes a stream's entries up to and including a cursor, and its
// unfinished attachments. It dismisses its replies.
func (s *Store) DeleteStream(ctx context.Context, id message.StreamID, through Cursor) error {
	stream, err := transact(ctx, s, operation{}, func(t *txn) (streamRecord, error) {
		stream := t.stream(id)
		if !stream.exists() {
			return streamRecord{}, ErrNotFound
		} else if through > maxCursor {
			return stream.streamRecord, nil
		}
		return stream.streamRecord, t.checkCursor(through)
	})
	if err != nil {
		return err
	}
	index, uploads := func() key { return in(tableIndex).id(id) }, in(tableUpload).id(id)
	if err := s.each(ctx, index(), index().cursor(min(through, maxCursor)+1), func(t *txn, pair kv.Pair) bool {
		if entry, found := t.entry(Cursor(key(pair.Key).lastNumber())); found {
			t.remove(entry)
		}
		return true
	}); err != nil {
		return err
	}
	if err := s.each(ctx, replyKey(id, stream.Withdrawn+1), replyKey(id, stream.LastReply.Number+1), func(t *txn, pair kv.Pair) bool {
		stream, number := t.stream(id), key(pair.Key).lastNumber()
		gone := t.dismiss(stream, number)
		if gone && number == stream.Withdrawn+1 {
			stream.Withdrawn++
		}
		return true
	}); err != nil {
		return err
	}
	return s.each(ctx, uploads, uploads.end(), func(t *txn, pair kv.Pair) bool {
		t.abandon(t.stream(id), message.AttachmentID(pair.Key[len(uploads):]), t.now)
		return true
	})
}

// each visits the pairs in [from, to), a few to a transaction, until visit returns false.
func (s *Store) each(ctx context.Context, from, to key, visit func(*txn, kv.Pair) bool) (err error) {
	for from != nil && err == nil {
		start := from
		from, err = transact(ctx, s, operation{bytes: groupBytes / 4}, func(t *txn) (next key, _ error) {
			for _, pair := range t.scan(start, to, deleteStep) {
				if !visit(t, pair) {
					return nil, nil
				}
				next = append(pair.Key, 0)
			}
			return next, nil
		})
	}
	return err
}

func (t *txn) decodeEntry(pair kv.Pair) Entry {
	entry, err := decodeEntry(pair)
	t.note(err)
	return entry
}

func (t *txn) entry(cursor Cursor) (_ Entry, found bool) {
	k := in(tableLog).cursor(cursor)
	value, err := t.tx.Get(t.ctx, k)
	t.note(err)
	return t.decodeEntry(kv.Pair{Key: k, Value: value}), value != nil
}

func (t *txn) remove(entry Entry) {
	s := t.stream(entry.Stream)
	s.Entries--
	s.redate = s.redate || s.Entries == 0 || entry.Time.UnixMilli() >= s.Active
	t.tx.Delete(in(tableLog).cursor(entry.Cursor))
	t.tx.Delete(in(tableIndex).id(s.id).cursor(entry.Cursor))
	if entry.Number == 0 {
		t.removeChunks(s, entry.parts, entry.Size, entry.Body)
		return
	}
	if entry.Size != 0 {
		t.removePieces(s, entry.parts, entry.Size)
	}
	t.refund(s, entry.Size+int64(len(entry.Body))+entryCost)
}

// newestTime returns when the newest entry that a stream still holds was saved, or 0.
func (t *txn) newestTime(s *stream) int64 {
	var newest Cursor
	for more := s.Entries > 0; more; {
		pairs := t.scan(in(tableIndex).id(s.id).cursor(newest+1), in(tableIndex).id(s.id).end(), maxGroup)
		more = len(pairs) > 0
		if more {
			newest = Cursor(key(pairs[len(pairs)-1].Key).lastNumber())
		}
	}
	if newest == 0 {
		return 0
	}
	record, _ := load[entryRecord](t, in(tableLog).cursor(newest))
	return record.Time
}

package store

import (
	"context"
	"time"

	"lanternpost/internal/message"
)

const (
	// deleteStep bounds one transaction's deletions, so that receipts keep flowing.
	deleteStep = 256
	// An unfinished attachment is removed after this long without a chunk.
	maxUploadPause = 7 * 24 * time.Hour
	// expiryGrace keeps a stream's position past its expiry, in case a clock goes back.
	expiryGrace = 7 * 24 * time.Hour
)

// Delete deletes the entry at a cursor. A retry of it is still recognised.
func (s *Store) Delete(ctx context.Context, cursor Cursor) error {
	_, err := transact(ctx, s, operation{}, func(t *txn) (any, error) {
		if !t.removeAt(cursor) {
			return nil, ErrNotFound
		}
		return nil, nil
	})
	return err
}

// Trim deletes every entry up to and including a cursor.
func (s *Store) Trim(ctx context.Context, through Cursor) error {
	if _, err := s.durableHead(ctx, through); err != nil {
		return err // a cursor from before a restore must not delete what came after it
	}
	return s.trim(ctx, func(entry Entry) bool { return entry.Cursor <= through })
}

// trim deletes from the start of the log for as long as old says so.
func (s *Store) trim(ctx context.Context, old func(Entry) bool) error {
	var after Cursor
	return s.repeat(ctx, func(t *txn) bool {
		pairs := t.scan(in(tableLog).cursor(after+1), in(tableLog).end(), deleteStep)
		for _, pair := range pairs {
			entry, err := decodeEntry(Cursor(key(pair.Key).lastNumber()), pair.Value)
			if t.note(err); !old(entry) {
				return false
			}
			t.remove(entry)
			after = entry.Cursor
		}
		return len(pairs) > 0
	})
}

// DeleteStream deletes a stream's entries up to and including a cursor, its
// unfinished attachments, and the replies that its source has taken.
func (s *Store) DeleteStream(ctx context.Context, id message.StreamID, through Cursor) error {
	var after Cursor
	found := false
	err := s.repeat(ctx, func(t *txn) bool {
		stream := t.stream(id)
		found = stream.exists()
		pairs := t.scan(in(tableIndex).id(id).cursor(after+1), in(tableIndex).id(id).cursor(through).end(), deleteStep)
		for _, pair := range pairs {
			after = Cursor(key(pair.Key).lastNumber())
			t.removeAt(after)
		}
		t.withdraw(stream, min(stream.Taken, stream.Withdrawn+deleteStep))
		return len(pairs) > 0 || stream.Withdrawn < stream.Taken
	})
	if err != nil {
		return err
	} else if !found {
		return ErrNotFound
	}
	uploads := in(tableUpload).id(id)
	from := uploads
	return s.repeat(ctx, func(t *txn) bool {
		pairs := t.scan(from, uploads.end(), deleteStep)
		for _, pair := range pairs {
			t.abandon(id, message.AttachmentID(pair.Key[len(uploads):]), t.now)
			from = key(pair.Key).end()
		}
		return len(pairs) > 0
	})
}

// repeat runs step, a transaction at a time, until it returns false.
func (s *Store) repeat(ctx context.Context, step func(*txn) bool) (err error) {
	for more := true; more && err == nil; {
		more, err = transact(ctx, s, operation{bytes: groupBytes / 4}, func(t *txn) (bool, error) { return step(t), nil })
	}
	return err
}

func (t *txn) removeAt(cursor Cursor) (found bool) {
	value, err := t.tx.Get(t.ctx, in(tableLog).cursor(cursor))
	if t.note(err); value == nil {
		return false
	}
	entry, err := decodeEntry(cursor, value)
	t.note(err)
	t.remove(entry)
	return true
}

func (t *txn) remove(entry Entry) {
	s := t.stream(entry.Stream)
	s.Entries--
	t.tx.Delete(in(tableLog).cursor(entry.Cursor))
	t.tx.Delete(in(tableIndex).id(s.id).cursor(entry.Cursor))
	if entry.Number == 0 {
		t.removeChunks(s, entry.attachment, entry.Size, entry.Body)
	} else {
		t.charge(s, -int64(len(entry.Body))-entryCost)
	}
}

func (t *txn) removeChunks(s *stream, attachment message.AttachmentID, size int64, name []byte) {
	for index := range chunks(size) {
		t.tx.Delete(chunkKey(s.id, attachment, index))
	}
	t.charge(s, -attachmentCost(size, name))
}

// abandon removes an unfinished attachment that has been idle since cutoff. If it
// has been active since, abandon returns when, and otherwise 0.
func (t *txn) abandon(id message.StreamID, attachment message.AttachmentID, cutoff time.Time) (active int64) {
	uploadKey := in(tableUpload).id(id).id(attachment)
	upload, name := load[uploadRecord](t, uploadKey)
	if upload.Last.Number == 0 || upload.finished() || upload.Removed {
		return 0
	}
	if upload.Active > cutoff.UnixMilli() {
		return upload.Active
	}
	t.removeChunks(t.stream(id), attachment, upload.Received, name)
	upload.Removed = true
	t.put(uploadKey, upload, nil)
	return 0
}

// Sweep applies the retention, forgets expired streams, and frees the space of
// what was deleted.
func (s *Store) Sweep(ctx context.Context) error {
	now := s.Now()
	kept, idle := now.Add(-s.Retention), now.Add(-min(s.Retention, maxUploadPause))
	if err := s.trim(ctx, func(entry Entry) bool { return entry.Time.Before(kept) }); err != nil {
		return err
	}
	for _, timer := range []struct {
		table  byte
		cutoff time.Time
		fire   func(t *txn, id message.StreamID, rest key)
	}{
		{tableReplied, kept, func(t *txn, id message.StreamID, rest key) { t.withdraw(t.stream(id), rest.lastNumber()) }},
		{tableIdle, idle, func(t *txn, id message.StreamID, rest key) {
			if active := t.abandon(id, message.AttachmentID(rest), idle); active != 0 {
				t.tx.Put(in(tableIdle).time(active).id(id).id([16]byte(rest)), nil)
			}
		}},
		{tableExpiry, now.Add(-expiryGrace), func(t *txn, id message.StreamID, _ key) { t.forget(t.stream(id)) }},
	} {
		if err := s.repeat(ctx, func(t *txn) bool {
			due := t.scan(in(timer.table), in(timer.table).time(timer.cutoff.UnixMilli()), deleteStep)
			for _, pair := range due {
				t.tx.Delete(pair.Key)
				timer.fire(t, message.StreamID(pair.Key[9:25]), pair.Key[25:])
			}
			return len(due) > 0
		}); err != nil {
			return err
		}
	}
	return s.reclaim(ctx)
}

// reclaim takes what was deleted out of the database's files. Unless the disk is
// short, it spends at most a twentieth of the time on that.
func (s *Store) reclaim(ctx context.Context) error {
	s.reclaiming.Lock()
	defer s.reclaiming.Unlock()
	start, now := time.Now(), s.Now()
	if now.Before(s.nextReclaim) && !s.short.Load() || !s.deleted.Swap(false) {
		return nil
	}
	s.short.Store(false)
	err := s.db.Reclaim(ctx)
	s.nextReclaim = now.Add(20 * time.Since(start))
	if err != nil {
		s.deleted.Store(true)
	}
	return err
}

// forget removes every trace of an expired stream, or tries again later if the
// service has yet to delete its messages.
func (t *txn) forget(s *stream) {
	if s.Entries > 0 {
		t.tx.Put(in(tableExpiry).time(t.now.UnixMilli()).id(s.id), nil)
		return
	}
	for _, table := range []byte{tableUpload, tableHash, tableKey, tableReply, tableChunk} {
		t.note(t.tx.DeleteRange(t.ctx, in(table).id(s.id), in(table).id(s.id).end()))
	}
	t.charge(s, -s.Bytes)
	s.streamRecord = streamRecord{}
}

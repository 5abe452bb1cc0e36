package store

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"sync"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// A lone store has the only copy of a body. So it reads that before it calls a repeat saved, and takes the repeat in place of one that is damaged.

// soundFor is how long a body that was read whole is trusted, since asking for that costs a source only a few bytes.
const soundFor = time.Minute

// soundBodies remembers the last such bodies.
type soundBodies [1024]struct {
	sync.Mutex
	body  BodyID
	until time.Duration // by Uptime
}

var soundSeed = maphash.MakeSeed()

// isDamaged reads a body to its end even if the caller has gone, whose retry then finds the answer. A deleted body is not damaged.
func (s *shard) isDamaged(c content) (bool, error) {
	last := &s.sound[maphash.Comparable(soundSeed, c.Body)%uint64(len(s.sound))]
	last.Lock()
	defer last.Unlock()
	if last.body == c.Body && s.Uptime() < last.until {
		return false, nil
	}
	_, err := io.Copy(io.Discard, s.reader(s.ctx, c))
	if err == nil {
		last.body, last.until = c.Body, s.Uptime()+soundFor
	}
	return errors.Is(err, kv.ErrDamaged), unlessAbsent(unlessDamage(err))
}

func unlessAbsent(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// checkRepeat spoils the file that a batch begins or ends again, if that is damaged.
func (s *shard) checkRepeat(ctx context.Context, batch Batch) error {
	if batch.Attachment == (message.AttachmentID{}) || !s.isPrivate() || batch.After.Number > 0 && !batch.First && !batch.Ends {
		return nil
	}
	closed, err := fetch[closedRecord](ctx, s, closedKey(s.alias(batch.Stream), batch.Attachment))
	if closed.Held == 0 {
		return unlessAbsent(err)
	}
	entry, err := fetch[entryRecord](ctx, s, logKey(closed.Held))
	if err != nil {
		return unlessAbsent(err)
	} else if damaged, err := s.isDamaged(entry.content); !damaged {
		return err
	}
	return s.spoil(ctx, entry.at(closed.Held))
}

// spoil notes that an entry's body cannot be read. A file can then be sent again, even after it has been deleted.
func (s *shard) spoil(ctx context.Context, e Entry) error {
	if !s.isPrivate() {
		return nil
	}
	return s.update(ctx, e.Stream, operation{}, func(t *txn, stream *stream) error {
		if entry, found := load[entryRecord](t, logKey(e.Place)); found && !entry.Spoilt {
			entry.Spoilt = true
			t.save(logKey(e.Place), &entry)
			t.changeClosed(stream, e.Place, entry, func(closed *closedRecord) { closed.Spoilt = true })
		}
		return nil
	})
}

// giveUp has the source of a spoilt entry told that it is lost. The stream's marks begin anew, so it asks what remains, as after a restore.
func (t *txn) giveUp(s *stream, entry entryRecord) {
	if messages := t.messages(s); entry.Number != 0 {
		messages.set(entry.Number, 0, skipped(messages.position(entry.Number)).Hash)
		s.Answers.Skipped++
	}
	t.forgetMarks(s)
	t.mark(s)
	t.announce(noticeChange, s, 0)
}

// changeClosed changes the record that leads to an entry, if any does.
func (t *txn) changeClosed(s *stream, place Place, entry entryRecord, change func(*closedRecord)) {
	if entry.Upload == (message.AttachmentID{}) {
		return
	}
	if closed, _ := load[closedRecord](t, closedKey(s.alias, entry.Upload)); closed.Held == place {
		change(&closed)
		t.save(closedKey(s.alias, entry.Upload), &closed)
	}
}

// mendText stores the body of a reply that is repeated, if its own is damaged.
func (t *txn) mendText(s *stream, number uint64, body []byte) {
	if len(body) <= InlineSize || !t.private {
		return
	}
	record, _ := t.reply(s, number)
	for index := range message.Chunks(record.Size) {
		if _, err := t.snapshot.get(pieceKey(record.Body, index)); errors.Is(err, kv.ErrDamaged) {
			fresh := content{Body: NewBodyID(), Size: record.Size}
			t.putPieces(fresh.Body, 0, body)
			t.replaceBody(s, number, record, fresh)
			return
		} else if err != nil {
			t.note(err)
		}
	}
}

// holdsDamagedFile reports whether a key was used for a file that is held and cannot be read.
func (s *shard) holdsDamagedFile(ctx context.Context, id message.StreamID, used keyRecord) (bool, error) {
	if used.Number == 0 || used.isBare() || !s.isPrivate() {
		return false, nil
	}
	record, err := fetch[replyRecord](ctx, s, replyKey(s.alias(id), used.Number))
	if !record.File {
		return false, unlessAbsent(err)
	}
	return s.isDamaged(record.content)
}

// checkForward fails the repeat of a reply that shares a damaged file, since it brings nothing to mend that with.
func (s *shard) checkForward(ctx context.Context, d Draft) error {
	if d.File == nil || d.Key == "" || !s.isPrivate() {
		return nil
	}
	used, err := fetch[keyRecord](ctx, s, idempotencyKey(d.digest))
	if err != nil {
		return unlessAbsent(err)
	} else if damaged, err := s.holdsDamagedFile(ctx, d.Stream, used); !damaged {
		return err
	}
	return fmt.Errorf("%w; reply %d, which has this key, cannot be read", kv.ErrDamaged, used.Number)
}

// mendFile gives a reply that is repeated the content of a spool, if that was opened to mend it.
func (t *txn) mendFile(s *stream, number uint64, file content) error {
	if !t.private {
		return nil
	}
	spool, _ := load[spoolRecord](t, spoolKey(s.alias, file.Body))
	record, held := t.reply(s, number)
	if !spool.Mends || !held {
		return nil
	} else if spool.Received != record.Size {
		return message.ErrBusy
	}
	t.delete(spoolKey(s.alias, file.Body))
	t.refund(&s.Received, record.Size+entryCost)
	t.replaceBody(s, number, record, file)
	return nil
}

func (t *txn) replaceBody(s *stream, number uint64, record replyRecord, fresh content) {
	t.release(record.content)
	record.content, t.deleted = fresh, true
	t.save(replyKey(s.alias, number), &record)
	t.announce(noticeChange, s, 0)
}

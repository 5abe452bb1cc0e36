package store

import (
	"context"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

const (
	// An unfinished attachment is removed after maxUploadPause without a chunk, and a
	// spool, whose process must have ended, after maxSpoolPause.
	maxUploadPause = 7 * 24 * time.Hour
	maxSpoolPause  = 10 * time.Minute
	// An expired stream is forgotten after forgetAfter. Its bare ID stays for
	// endedLifetime, so that a late retry is refused rather than saved again.
	forgetAfter   = 7 * 24 * time.Hour
	endedLifetime = 10 * message.Lifetime
)

// Sweep applies the retention, forgets expired streams, and frees the space of
// what was deleted. It returns how far the machine's clock is from the store's.
func (s *Store) Sweep(ctx context.Context) (clockError time.Duration, _ error) {
	now, err := transact(ctx, s, operation{}, func(t *txn) ([2]time.Time, error) {
		if t.hasRoom(0) {
			t.Clock = s.clock.record()
			s.renewSeed(t)
		}
		return [2]time.Time{t.earliest, t.now}, nil
	})
	if err != nil {
		return 0, err
	}
	earliest, latest := now[0], now[1]
	if latest.Sub(earliest) >= clockTolerance {
		clockError = latest.Sub(earliest)
	}
	// What is dated after misdated was saved under a clock that was ahead.
	kept, misdated := earliest.Add(-s.Retention), latest.Add(clockTolerance)
	if err := s.sweepLog(ctx, kept, misdated); err != nil {
		return clockError, err
	}
	if err := s.sweepTimers(ctx, earliest, misdated); err != nil {
		return clockError, err
	}
	if err := s.each(ctx, in(tableSpool), in(tableSpool).end(), func(t *txn, pair kv.Pair) bool {
		record, _, err := decode[spoolRecord](pair.Value)
		t.note(err)
		if active := time.UnixMilli(record.Active); active.Before(earliest.Add(-maxSpoolPause)) || active.After(misdated) {
			t.discard(t.stream(message.StreamID(pair.Key[1:17])), BodyID(pair.Key[17:]))
		}
		return true
	}); err != nil {
		return clockError, err
	}
	return clockError, s.reclaim(ctx)
}

func (s *Store) sweepLog(ctx context.Context, kept, misdated time.Time) error {
	return s.each(ctx, in(tableLog), in(tableLog).end(), func(t *txn, pair kv.Pair) bool {
		entry := t.decodeEntry(pair)
		switch {
		case entry.Time.Before(kept):
			t.remove(entry)
		case entry.Time.After(misdated):
			t.put(pair.Key, entryRecord{entry.Stream, entry.parts, entry.Number, entry.Size, t.now.UnixMilli()}, entry.Body)
			stream := t.stream(entry.Stream)
			stream.Active = min(stream.Active, t.now.UnixMilli())
		default:
			return false
		}
		return true
	})
}

func (s *Store) sweepTimers(ctx context.Context, now, misdated time.Time) error {
	idle := now.Add(-min(s.Retention, maxUploadPause))
	before := func(table byte, cutoff time.Time) [2]key {
		return [2]key{in(table), in(table).time(cutoff.UnixMilli())}
	}
	ahead := func(table byte) [2]key { return [2]key{in(table).time(misdated.UnixMilli()), in(table).end()} }
	abandon := func(t *txn, s *stream, tail key) { t.abandon(s, message.AttachmentID(tail), idle) }
	for _, timer := range []struct {
		due  [2]key
		fire func(t *txn, s *stream, tail key)
	}{
		{before(timerReply, now.Add(-s.Retention)), func(t *txn, s *stream, tail key) { t.withdraw(s, tail.lastNumber()) }},
		{ahead(timerReply), func(t *txn, s *stream, tail key) { t.redateReply(s, tail.lastNumber()) }},
		{before(timerUpload, idle), abandon},
		{ahead(timerUpload), abandon},
		{before(timerExpiry, now.Add(-forgetAfter)), func(t *txn, s *stream, _ key) { t.forget(s) }},
		{before(timerEnded, now.Add(-endedLifetime)), func(t *txn, s *stream, _ key) { t.tx.Delete(in(tableEnded).id(s.id)) }},
	} {
		if err := s.each(ctx, timer.due[0], timer.due[1], func(t *txn, pair kv.Pair) bool {
			t.tx.Delete(pair.Key)
			timer.fire(t, t.stream(message.StreamID(pair.Key[9:25])), pair.Key[25:])
			return true
		}); err != nil {
			return err
		}
	}
	return nil
}

func (t *txn) redateReply(s *stream, number uint64) {
	record, tail := load[replyRecord](t, replyKey(s.id, number))
	record.Time = t.now.UnixMilli()
	t.put(replyKey(s.id, number), record, tail)
	t.tx.Put(record.timer(s.id, number), nil)
}

// forget removes all of an expired stream but its ID, or tries again later if the
// service has yet to delete its messages.
func (t *txn) forget(s *stream) {
	if s.Entries > 0 {
		t.tx.Put(in(timerExpiry).time(t.earliest.UnixMilli()).id(s.id), nil)
		return
	}
	for number := s.Withdrawn + 1; number <= s.LastReply.Number && s.Bytes > 0; number++ {
		t.withdraw(s, number)
	}
	for _, table := range []byte{tableUpload, tableHash, tableKey, tableReply, tableChunk, tablePiece, tableSpool} {
		t.note(t.tx.DeleteRange(t.ctx, in(table).id(s.id), in(table).id(s.id).end()))
	}
	t.refund(s, s.Bytes)
	t.tx.Put(in(tableEnded).id(s.id), nil)
	t.tx.Put(in(timerEnded).time(s.Expiry.Start().UnixMilli()).id(s.id), nil)
	s.streamRecord, s.redate = streamRecord{}, false
}

// reclaim takes what was deleted out of the database's files. Unless the disk is
// short, it spends at most a twentieth of the time on that.
func (s *Store) reclaim(ctx context.Context) error {
	s.reclaiming.Lock()
	defer s.reclaiming.Unlock()
	start := s.Uptime()
	if start < s.nextReclaim && !s.short.Load() || !s.deleted.Load() {
		return nil
	}
	s.deleted.Store(false)
	s.short.Store(false)
	began := time.Now()
	err := s.db.Reclaim(ctx)
	s.nextReclaim = start + 20*time.Since(began)
	if err != nil {
		s.deleted.Store(true)
	}
	return err
}

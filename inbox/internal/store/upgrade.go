package store

import (
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// The records of format 1 that have changed. Each moves to a new table, so an upgrade
// that is interrupted carries on with whatever is left in the old ones.
type (
	streamRecordV1 struct {
		Expiry                 message.Day
		Last, LastReply        message.Position
		Taken, Withdrawn       uint64
		Entries, Bytes, Active int64
	}
	uploadRecordV1 struct {
		Last                   message.Position
		Size, Received, Active int64
		Removed                bool
	}
	replyRecordV1 struct {
		Tag       message.Hash
		Time      int64
		Withdrawn bool
	}
)

// upgrade makes one step from format 1, and clears Upgrading after the last.
func (t *txn) upgrade(wall time.Time) {
	t.deleted, t.Term.Vouched = true, true
	for _, old := range []struct {
		table byte
		move  func(*txn, kv.Pair)
	}{
		{'C', (*txn).upgradeStream}, {'D', (*txn).upgradeUpload}, {'H', (*txn).upgradeReply},
		{table: 'K'}, {table: 'L'}, {table: 'M'}, // timers, which the moves have set anew
	} {
		pairs := t.scan(in(old.table), in(old.table).end(), deleteStep)
		for _, pair := range pairs {
			t.tx.Delete(pair.Key)
			if old.move != nil {
				old.move(t, pair)
			}
		}
		if len(pairs) > 0 {
			return
		}
	}
	if t.Clock.Time == 0 {
		t.Clock.Time = wall.UnixMilli()
	}
	t.Upgrading, t.Seeds = false, [2][16]byte{randomID(), randomID()}
}

func (t *txn) upgradeStream(pair kv.Pair) {
	old, _, err := decode[streamRecordV1](pair.Value)
	t.note(err)
	s := t.stream(message.StreamID(pair.Key[1:]))
	s.streamRecord = streamRecord{
		Last: old.Last, LastReply: old.LastReply, Kept: old.Taken, Withdrawn: old.Withdrawn, Entries: old.Entries, Bytes: old.Bytes,
	}
	s.redate = true
	t.setExpiry(s, old.Expiry)
	// The store's clock starts from the last time that it is known to have run.
	t.Clock.Time = max(t.Clock.Time, old.Active)
}

func (t *txn) upgradeUpload(pair kv.Pair) {
	old, name, err := decode[uploadRecordV1](pair.Value)
	t.note(err)
	s, attachment := t.stream(message.StreamID(pair.Key[1:17])), message.AttachmentID(pair.Key[17:])
	upload := uploadRecord{Last: old.Last, Size: old.Size, Received: old.Received, Active: old.Active, Timer: old.Active}
	switch {
	case old.Removed:
		t.closeUpload(s, attachment, upload, uploadRecord{Removed: true})
	case old.Received == old.Size:
		t.finishUpload(s, attachment, upload)
	default:
		t.put(uploadKey(s.id, attachment), upload, name)
		t.tx.Put(uploadTimer(upload.Timer, s.id, attachment), nil)
	}
}

func (t *txn) upgradeReply(pair kv.Pair) {
	old, body, err := decode[replyRecordV1](pair.Value)
	t.note(err)
	s, number := t.stream(message.StreamID(pair.Key[1:17])), key(pair.Key).lastNumber()
	if old.Withdrawn {
		t.put(replyKey(s.id, number), replyRecord{Tag: old.Tag, Withdrawn: true}, nil)
		return
	}
	record := replyRecord{Tag: old.Tag, Time: old.Time, Head: t.Head, Size: int64(len(body))}
	if record.inPieces() {
		t.putPieces(s, BodyID(record.Tag), 0, body)
		body = nil
	}
	t.putReply(s, number, record, body)
}

package store

import (
	"encoding/binary"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// The records of formats 1 and 2. Their tables have capital letters, and their keys hold streams'
// IDs. Each row moves to a new table, so an upgrade that is interrupted carries on with whatever
// is left in the old ones. The totals are counted anew as the rows move.
type (
	headerV2 struct {
		Version    uint8
		Head       Place
		Bytes      int64
		LossClaims uint64
		// Format 1 ends here.
		Upgrading bool
		Clock     clockRecord // and nothing after this is needed
	}
	streamRecordV1 struct {
		Expiry                 message.Day
		Last, LastReply        message.Position
		Kept, Withdrawn        uint64
		Entries, Bytes, Active int64
	}
	streamRecordV2 struct {
		Expiry                                     message.Day
		Last, LastReply, LastFile                  message.Position
		Kept, Withdrawn                            uint64
		Unwanted, Entries, Bytes, Borrowed, Active int64
		Late, Banned                               bool
	}
	uploadRecordV1 struct {
		Last                   message.Position
		Size, Received, Active int64
		Removed                bool
	}
	uploadRecordV2 struct {
		Last                          message.Position
		Size, Received, Active, Timer int64
		Number                        uint64
		Removed                       bool
	}
	entryRecordV2 struct {
		Stream     message.StreamID
		Parts      [16]byte
		Number     uint64
		Size, Time int64
	}
	replyRecordV1 struct {
		Tag       message.Hash
		Time      int64
		Withdrawn bool
	}
	replyRecordV2 struct {
		Tag                       message.Hash
		Time                      int64
		Head                      Place
		Size                      int64
		Fetched                   uint64
		File, Unwanted, Withdrawn bool
	}
)

// tableFinishedV1 sorts format 1's finished uploads, which have no numbers, on their way to the new
// tables: stream ID, the time of the last chunk, attachment → the last hash.
const tableFinishedV1 = 'Y'

// oldTables are in the order in which they move. Those without a function are only indexes.
var oldTables = []struct {
	letter byte
	move   func(*txn, kv.Pair)
}{
	{'C', (*txn).upgradeStreamV1}, {'N', (*txn).upgradeStreamV2}, {'X', (*txn).upgradeEnded},
	{'J', (*txn).upgradeEntry}, {'I', (*txn).upgradePiece}, {'Q', (*txn).upgradePiece}, {'R', (*txn).upgradeSpool},
	{'O', (*txn).upgradeUploadV2}, {'D', (*txn).upgradeUploadV1}, {tableFinishedV1, (*txn).upgradeFinishedV1}, {'E', (*txn).upgradeHash},
	{'P', (*txn).upgradeReplyV2}, {'H', (*txn).upgradeReplyV1}, {'G', (*txn).upgradeKey},
	{letter: 'F'}, {letter: 'K'}, {letter: 'L'}, {letter: 'M'}, {letter: 'S'}, {letter: 'T'}, {letter: 'U'}, {letter: 'V'}, {letter: 'W'},
}

// upgradeSpace is the free space below which an upgrade reclaims the rows that it has moved.
const upgradeSpace = 64 << 20

// decodeOld splits an old value into its record and what follows.
func decodeOld[Record any](t *txn, value []byte) (Record, []byte) {
	record, tail, err := message.Decode[Record](value)
	if err != nil {
		t.note(errDamaged)
	}
	return record, tail
}

// upgradeHeader starts an upgrade.
func (t *txn) upgradeHeader(value []byte) {
	old, _ := decodeOld[headerV2](t, slices.Concat(value, make([]byte, binary.Size(headerV2{})))) // what format 1 lacks is zero
	t.Upgrade = randomID()
	t.Upgrading, t.Clock, t.Head, t.LossClaims = true, old.Clock, old.Head, old.LossClaims
}

// upgrade moves some rows, from the given one on if it is set, and clears Upgrading after the last.
func (t *txn) upgrade(from key, wall time.Time) {
	t.deleted = true
	for _, old := range oldTables {
		start := key(in(old.letter))
		if from != nil && from[0] != old.letter {
			continue
		} else if from != nil {
			start, from = from, nil
		}
		pairs := t.scan(start, in(old.letter).end(), deleteStep)
		for _, pair := range pairs {
			t.delete(pair.Key)
			if old.move != nil {
				old.move(t, pair)
			}
			t.lastMoved = pair.Key
		}
		if len(pairs) > 0 {
			return
		}
	}
	if t.Clock.Time == 0 {
		t.Clock.Time = wall.UnixMilli()
	}
	t.beginUpgradeInPlace(oldestInPlace)
	t.Upgrading, t.Seeds = false, [2][16]byte{randomID(), randomID()}
}

// afterUpgradeStep notes where the next step starts, and makes room for it.
func (l *lane) afterUpgradeStep(t *txn) error {
	if l.upgraded == nil {
		l.Logger.Info("upgrading the store's format, which rewrites all that it holds")
	}
	l.upgraded, l.unbroken = t.lastMoved, false
	if free, err := l.db.Free(); err != nil || free > upgradeSpace {
		return err
	}
	return l.db.Reclaim(l.ctx)
}

// oldStream returns the stream whose ID follows the table's byte in an old key.
func (t *txn) oldStream(pair kv.Pair) *stream { return t.stream(message.StreamID(pair.Key[1:17])) }

// oldBody returns the new name of an attachment or of a body in pieces.
func (t *txn) oldBody(s *stream, id [16]byte) BodyID { return t.names.digest(tablePiece, s.id, id) }

func (t *txn) upgradeStreamV1(pair kv.Pair) {
	old, _ := decodeOld[streamRecordV1](t, pair.Value)
	t.moveStream(t.oldStream(pair), streamRecordV2{Expiry: old.Expiry, Last: old.Last, LastReply: old.LastReply, Kept: old.Kept})
	// The store's clock starts from the last time that it is known to have run.
	t.Clock.Time = max(t.Clock.Time, old.Active)
}

func (t *txn) upgradeStreamV2(pair kv.Pair) {
	old, _ := decodeOld[streamRecordV2](t, pair.Value)
	t.moveStream(t.oldStream(pair), old)
}

func (t *txn) moveStream(s *stream, old streamRecordV2) {
	s.streamRecord = streamRecord{Late: old.Late, Banned: old.Banned, Kept: old.Kept, LastFile: old.LastFile, Inherited: old.LastReply.Number}
	s.lastUntil(old.Expiry)
	t.enrol(s)
	t.messages(s).restart(old.Last.Number)
	t.replies(s).restart(old.LastReply.Number)
}

func (t *txn) upgradeEnded(pair kv.Pair) {
	expiry := time.UnixMilli(int64(binary.BigEndian.Uint64(pair.Key[1:])))
	t.save(rosterKey(message.StreamID(pair.Key[9:])), &rosterRecord{Ended: message.DayOf(expiry)})
	t.remember(rowCost)
}

func (t *txn) upgradeEntry(pair kv.Pair) {
	old, tail := decodeOld[entryRecordV2](t, pair.Value)
	s, entry := t.stream(old.Stream), entryRecord{Stream: old.Stream, Number: old.Number, Time: old.Time, Tail: tail}
	if old.Number == 0 || old.Size != 0 {
		entry.content = content{Body: t.oldBody(s, old.Parts), Size: old.Size}
	}
	t.enter(s, Place(lastNumber(pair.Key)), entry)
	t.count(&s.Sent, entry.cost())
}

func (t *txn) upgradePiece(pair kv.Pair) {
	body := t.oldBody(t.oldStream(pair), [16]byte(pair.Key[17:]))
	t.putPieces(body, int64(lastNumber(pair.Key))*message.ChunkSize, pair.Value)
}

func (t *txn) upgradeSpool(pair kv.Pair) {
	old, _ := decodeOld[struct{ Size, Received, Active int64 }](t, pair.Value)
	s := t.oldStream(pair)
	t.release(content{Body: t.oldBody(s, [16]byte(pair.Key[17:])), Size: old.Received}) // its connection has ended
}

func (t *txn) upgradeUploadV1(pair kv.Pair) {
	old, name := decodeOld[uploadRecordV1](t, pair.Value)
	s, upload := t.oldStream(pair), uploadRecordV2{Last: old.Last, Size: old.Size, Received: old.Received, Active: old.Active, Removed: old.Removed}
	if !old.Removed && old.Received == old.Size {
		t.put(in(tableFinishedV1).id(s.id).number(uint64(old.Active)).id([16]byte(pair.Key[17:])), old.Last.Hash[:])
		return
	}
	t.moveUpload(s, [16]byte(pair.Key[17:]), upload, name)
}

func (t *txn) upgradeFinishedV1(pair kv.Pair) {
	hash, _ := decodeOld[message.Hash](t, pair.Value)
	s, attachment := t.oldStream(pair), [16]byte(pair.Key[25:])
	s.LastFile = message.Position{Number: s.LastFile.Number + 1, Hash: attachment}
	t.moveUpload(s, attachment, uploadRecordV2{Last: message.Position{Hash: hash}, Number: s.LastFile.Number}, nil)
}

func (t *txn) upgradeUploadV2(pair kv.Pair) {
	old, name := decodeOld[uploadRecordV2](t, pair.Value)
	t.moveUpload(t.oldStream(pair), [16]byte(pair.Key[17:]), old, name)
}

func (t *txn) moveUpload(s *stream, attachment [16]byte, old uploadRecordV2, name []byte) {
	var upload uploadRecord
	switch {
	case old.Removed:
		t.closeUpload(s, attachment, &upload, closedRecord{Removed: true})
	case old.Number == 0:
		upload = uploadRecord{content: content{Body: t.oldBody(s, attachment), Size: old.Size}, Received: old.Received, Active: old.Active, Name: name}
		t.chunks(&upload).restart(old.Last.Number)
		t.save(uploadKey(s.alias, attachment), &upload)
		t.count(&s.Sent, attachmentCost(old.Received, name))
	case s.isRecentFile(old.Number):
		t.closeUpload(s, attachment, &upload, closedRecord{Number: old.Number, Hash: old.Last.Hash})
	}
}

func (t *txn) upgradeHash(pair kv.Pair) {
	hash, _ := decodeOld[message.Hash](t, pair.Value)
	s, attachment, number := t.oldStream(pair), [16]byte(pair.Key[17:]), lastNumber(pair.Key)
	if attachment == [16]byte{} {
		t.messages(s).set(number, 0, hash)
	} else if upload, found := load[uploadRecord](t, uploadKey(s.alias, attachment)); found {
		t.chunks(&upload).set(number, 0, hash)
		t.save(uploadKey(s.alias, attachment), &upload)
	}
}

func (t *txn) upgradeReplyV1(pair kv.Pair) {
	old, body := decodeOld[replyRecordV1](t, pair.Value)
	s := t.oldStream(pair)
	if len(body) > InlineSize {
		t.putPieces(t.oldBody(s, old.Tag), 0, body)
	}
	t.moveReply(s, lastNumber(pair.Key), replyRecordV2{Tag: old.Tag, Time: old.Time, Head: t.Head, Size: int64(len(body)), Withdrawn: old.Withdrawn}, body)
}

func (t *txn) upgradeReplyV2(pair kv.Pair) {
	old, tail := decodeOld[replyRecordV2](t, pair.Value)
	s, number := t.oldStream(pair), lastNumber(pair.Key)
	if t.moveReply(s, number, old, tail); old.Withdrawn {
		s.doubt(number)
	}
}

func (t *txn) moveReply(s *stream, number uint64, old replyRecordV2, tail []byte) {
	t.replies(s).set(number, 0, old.Tag)
	if old.Withdrawn {
		t.lackUnlessKept(s, number)
		return
	}
	record := replyRecord{Tag: old.Tag, Time: old.Time, After: old.Head, Fetched: old.Fetched, File: old.File, content: content{Size: old.Size}, Tail: tail}
	if record.inPieces() {
		record.Body = t.oldBody(s, old.Tag)
	}
	if record.inPieces() && !record.File {
		record.Tail = nil
	}
	if s.Received.Bytes == 0 {
		s.Dismissed = number - 1 // all before it are gone
	}
	t.count(&s.Received, record.cost())
	t.save(replyKey(s.alias, number), &record)
	if old.Unwanted {
		t.dismiss(s, number)
	}
}

func (t *txn) upgradeKey(pair kv.Pair) {
	number, _ := decodeOld[uint64](t, pair.Value)
	s := t.oldStream(pair)
	digest := t.names.digest(tableKey, s.id, [16]byte(pair.Key[17:]))
	record, held := t.reply(s, number)
	if held {
		record.Key = digest
		t.save(replyKey(s.alias, number), &record)
	}
	if replies := t.replies(s); held || replies.knows(number) {
		replies.set(number, len(record.Tag), digest)
		t.putKey(digest, keyRecord{Number: number})
	}
}

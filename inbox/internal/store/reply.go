package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"lanternpost/internal/message"
)

// PresentReply stands in for a key, and names whichever reply has the number now.
const PresentReply = "(present)"

// ErrNumberReused is the answer to a number that another reply has had.
var ErrNumberReused = errors.New("a restore has lost another reply that had this number")

// InlineSize is the largest reply that is stored in one piece with its record.
const InlineSize = 4 << 10

// Draft is a reply that the service asks for.
type Draft struct {
	Stream message.StreamID
	Body   []byte
	// Key, unless it is empty, makes a repeat add nothing.
	Key string
	// File, if set, is sent in place of Body.
	File *FileRef

	request request      // for a Body
	foreign *foreignFile // File, if that is in another database
	alike   BodyID       // of the reply under a bare Key, if that has been seen to equal the foreign file
}

// FileRef names a file that the store holds already: a source's attachment by its Cursor, or
// else a reply by its Stream and Number. All who are sent it share one copy.
type FileRef struct {
	Name   string
	Cursor Cursor
	Stream message.StreamID
	Number uint64
	Key    string // unless it is empty, that reply must have it
}

// Result is the number that a Draft got, now or earlier, or why it has none.
type Result struct {
	Number uint64
	Err    error
}

func (r replyRecord) inPieces() bool { return r.File || r.Size > InlineSize }

func (r replyRecord) cost() int64 {
	if r.File {
		return r.Size + int64(len(r.Tail)) + entryCost
	}
	return r.Size + entryCost
}

func (t *txn) reply(s *stream, number uint64) (_ replyRecord, held bool) {
	if s.Received.Bytes == 0 {
		return replyRecord{}, false
	}
	return load[replyRecord](t, replyKey(s.alias, number))
}

// Reply adds a reply to a stream, and returns its number.
func (store *Store) Reply(ctx context.Context, id message.StreamID, body []byte, idempotency string) (uint64, error) {
	result := store.ReplyAll(ctx, []Draft{{Stream: id, Body: body, Key: idempotency}})[0]
	return result.Number, result.Err
}

// addDraft returns a draft's number. If ahead is set, a draft that is no repeat fails with it.
func (t *txn) addDraft(s *stream, d Draft, digest [16]byte, ahead error) (uint64, error) {
	if d.File != nil {
		return t.forward(s, d, digest, ahead)
	} else if len(d.Body) > message.MaxSize {
		return 0, message.ErrTooLarge
	}
	record := replyRecord{Key: digest, content: content{Size: int64(len(d.Body))}, Tail: d.Body}
	if earlier, err := t.checkDraft(s, record, d.request, func(held replyRecord) error { return conflictUnless(t.says(held, d.Body)) }); earlier != 0 || err != nil {
		return earlier, err
	} else if ahead != nil {
		return 0, ahead
	}
	if refusal := t.makeRoom(s, need{account: &s.Received, size: record.cost()}); refusal != 0 {
		return 0, refusal
	}
	t.charge(s, &s.Received, record.cost())
	if record.inPieces() {
		record.Body, record.Tail = NewBodyID(), nil
		t.putPieces(record.Body, 0, d.Body)
	}
	return t.addReply(s, record, d.request), nil
}

// says reports whether a reply has the given body.
func (t *txn) says(reply replyRecord, body []byte) bool {
	if reply.File || reply.Size != int64(len(body)) {
		return false
	} else if !reply.inPieces() {
		return bytes.Equal(reply.Tail, body)
	}
	same := true
	for i, piece := range slices.Collect(slices.Chunk(body, message.ChunkSize)) {
		same = bytes.Equal(t.get(pieceKey(reply.Body, int64(i))), piece) && same
	}
	return same
}

// addReply stores a reply that has been charged for, and whose pieces, if it has any, are in place.
func (t *txn) addReply(s *stream, record replyRecord, asked request) uint64 {
	number := s.Replies.Count + 1
	record.Tag, record.Time = randomID(), t.stamp()
	t.replies(s).add(slices.Concat(record.Tag[:], make([]byte, len(record.Key))))
	record.KeyPlace = t.addKey(s, record.Key, keyRecord{Number: number, request: asked})
	t.save(replyKey(s.alias, number), &record)
	if record.File {
		t.changeArrivals(s, func(a *arrivals) { a.lack(number) })
	}
	t.announce(noticeReply, s, number)
	return number
}

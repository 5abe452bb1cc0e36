package store

import (
	"bytes"
	"context"
	"slices"

	"lanternpost/internal/message"
)

// InlineSize is the largest reply that is stored in one piece with its record.
const InlineSize = 4 << 10

// Draft is a reply that the service asks for.
type Draft struct {
	Stream message.StreamID
	Body   []byte
	// Key, unless it is empty, makes a repeat add nothing, and gives the reply the same ID in every copy of the store.
	Key string
	// Serial, unless it is zero, is a count that grows with each of the stream's keys, and stays the same in
	// a retry. A repeat then gets ErrKeyExpired once its key is forgotten, where it would have been added again.
	Serial uint64
	// Erase deletes the reply as soon as it is taken.
	Erase bool
	// File, if set, is sent in place of Body.
	File *FileRef

	digest  [16]byte // of Key
	request request
	foreign *foreignFile // File, if that is in another database
	stalled error        // what it fails with unless it is a repeat, since an earlier one has
	alike   BodyID       // of the reply under a bare Key, if that has been seen to equal the draft's file
	read    bodyDigest   // of File, if that has none of its own
}

// FileRef names a file that the store holds already: a source's attachment by its Ref, or else
// a reply to Stream, as Withdraw names one. All who are sent it share one copy.
type FileRef struct {
	Name   string
	Ref    Ref
	Stream message.StreamID
	Key    string
}

func (f FileRef) isAttachment() bool { return f.Stream == message.StreamID{} }

// Result is the ref that a Draft got, now or earlier, or why it has none.
type Result struct {
	Ref Ref
	Err error
}

// Reply adds a reply to a stream.
func (store *Store) Reply(ctx context.Context, d Draft) (Ref, error) {
	result := store.ReplyAll(ctx, []Draft{d})[0]
	return result.Ref, result.Err
}

// addDraft returns a draft's ref. If ahead is set, a draft that is no repeat fails with it.
func (t *txn) addDraft(s *stream, d Draft, ahead error) (Ref, error) {
	if d.File != nil {
		return t.forward(s, d, ahead)
	} else if len(d.Body) > message.MaxSize {
		return Ref{}, message.ErrTooLarge
	}
	if earlier, err := t.checkDraft(s, d, func(held replyRecord) error { return conflictUnless(t.says(held, d.Body)) }); err != nil {
		return Ref{}, err
	} else if earlier.Number != 0 {
		t.mendText(s, earlier.Number, d.Body)
		return earlier, nil
	} else if ahead != nil {
		return Ref{}, ahead
	}
	record := replyRecord{content: content{Size: int64(len(d.Body))}, Tail: d.Body}
	if refusal := t.makeRoomForText(s, d, record.cost()); refusal != 0 {
		return Ref{}, refusal
	}
	t.charge(s, &s.Received, record.cost())
	if record.inPieces() {
		record.Body, record.Tail = NewBodyID(), nil
		t.putPieces(record.Body, 0, d.Body)
	}
	return t.addReply(s, d, record), nil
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

// addReply stores a draft's content, which has been charged for, and whose pieces, if it has any, are in place.
func (t *txn) addReply(s *stream, d Draft, record replyRecord) Ref {
	defer t.lendRemains(&s.Received, t.Remembered)
	t.markUnmarked(s)
	t.spareFromResume(s)
	number := s.Replies.Count + 1
	record.Tag, record.Key, record.Time, record.Erase = t.replyID(d), d.digest, t.stamp(), d.Erase
	record.After = s.newestEntry().Place
	t.replies(s).add(slices.Concat(record.Tag[:], make([]byte, len(record.Key))))
	record.KeyNumber = t.addKey(s, record.Key, keyRecord{number, d.request, d.Serial})
	t.save(replyKey(s.alias, number), &record)
	if record.isIndexed() {
		t.save(t.names.fileReplyKey(s.id, record.Tag), &numberRecord{number})
	}
	if record.File {
		t.noteArrival(s, number, (*arrivals).lack)
	} else if record.Erase {
		s.Answers.LastToErase = number
	}
	s.Answers.Untagged++
	t.mark(s)
	t.announce(noticeReply, s, number)
	return NewRef(number, MessageID(record.Tag))
}

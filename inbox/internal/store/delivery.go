package store

import (
	"context"
	"errors"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Reply is a stored reply.
type Reply struct {
	message.Position
	Time      time.Time // zero once it is withdrawn
	Body      []byte    // for a file, its name
	Size      int64
	InPieces  bool // the content is not in Body, but under BodyID(Hash)
	File      bool
	Fetched   int64 // bytes of a file that the source has stored
	Taken     bool
	Withdrawn bool
}

// Pending returns the next replies after one that a connection has sent. It returns
// message.ErrLost if the store no longer holds that one.
func (s *Store) Pending(ctx context.Context, id message.StreamID, sent message.Position, limit int) ([]Reply, error) {
	stream, err := s.streamRecord(ctx, id)
	switch {
	case err != nil:
		return nil, err
	case stream.Banned:
		return nil, message.ErrBanned
	case sent.Number == 0:
		return s.scanReplies(ctx, id, stream, 1, limit)
	case sent == stream.LastReply:
		return nil, nil
	}
	// One scan reads both, so no restore can come between the check and what follows it.
	replies, err := s.scanReplies(ctx, id, stream, sent.Number, limit+1)
	if err != nil {
		return nil, err
	} else if len(replies) == 0 || replies[0].Position != sent {
		return nil, message.ErrLost
	}
	return replies[1:], nil
}

// Replies returns the next replies after the one numbered after, with their bodies: at
// most limit, and about 4 MiB.
func (s *Store) Replies(ctx context.Context, id message.StreamID, after uint64, limit int) ([]Reply, error) {
	stream, err := s.streamRecord(ctx, id)
	if err != nil || after >= stream.LastReply.Number {
		return nil, err
	}
	replies, err := s.scanReplies(ctx, id, stream, after+1, limit)
	for i, size := 0, 0; err == nil && i < len(replies); i++ {
		if size >= kv.ScanBytes {
			return replies[:i], nil
		}
		reply := &replies[i]
		if reply.InPieces && !reply.File {
			reply.Body, err = s.join(ctx, id, BodyID(reply.Hash), reply.Size)
		}
		if errors.Is(err, ErrNotFound) {
			*reply, err = Reply{Position: reply.Position, Taken: reply.Taken, Withdrawn: true}, nil
		}
		size += len(reply.Body)
	}
	return replies, err
}

func (s *Store) streamRecord(ctx context.Context, id message.StreamID) (streamRecord, error) {
	return transact(ctx, s, operation{expect: []key{in(tableStream).id(id)}}, func(t *txn) (streamRecord, error) {
		return t.stream(id).streamRecord, nil
	})
}

func (s *Store) scanReplies(ctx context.Context, id message.StreamID, stream streamRecord, from uint64, limit int) ([]Reply, error) {
	if from > stream.LastReply.Number {
		return nil, nil
	}
	pairs, err := s.db.Scan(ctx, replyKey(id, from), replyKey(id, stream.LastReply.Number+1), limit)
	if err != nil {
		return nil, err
	}
	replies := make([]Reply, len(pairs))
	for i, pair := range pairs {
		record, tail, err := decode[replyRecord](pair.Value)
		if err != nil {
			return nil, err
		}
		number := key(pair.Key).lastNumber()
		replies[i] = Reply{
			Position: message.Position{Number: number, Hash: record.Tag}, Time: timeOf(record.Time),
			Body: tail, Size: record.Size, InPieces: record.inPieces(), File: record.File,
			Fetched: min(record.Size, int64(record.Fetched)*message.ChunkSize),
			Taken:   record.taken(number, stream.Kept), Withdrawn: record.Withdrawn,
		}
	}
	return replies, nil
}

// taken reports whether the source has stored the reply, or for a file its content.
func (r replyRecord) taken(number, kept uint64) bool {
	if r.File {
		return r.Fetched == message.DownloadLength(r.Size)
	}
	return number <= kept
}

func (t *txn) holdsReply(s *stream, position message.Position) bool {
	if position.Number == 0 || position.Number >= s.LastReply.Number {
		return position.Number == 0 || position == s.LastReply
	}
	record, _ := load[replyRecord](t, replyKey(s.id, position.Number))
	return record.Tag == position.Hash
}

// keep notes that the source has stored the replies up to a number.
func (t *txn) keep(s *stream, kept uint64) {
	if kept <= s.Kept {
		return
	}
	number := s.Kept + 1
	s.Kept = kept
	for ; number <= kept && s.Unwanted > 0; number++ {
		if record, _ := load[replyRecord](t, replyKey(s.id, number)); record.Unwanted {
			t.dismiss(s, number)
		}
	}
	t.announce(Taken, s, kept)
}

// noteDownload records how much of a file the source has stored. The outcome's
// Replies is how many chunks there are.
func (t *txn) noteDownload(s *stream, batch Batch) Outcome {
	number := batch.Download.Number
	record, name := load[replyRecord](t, replyKey(s.id, number))
	length := message.DownloadLength(record.Size)
	switch {
	case record.Tag != batch.Download.Hash:
		return t.lost(batch)
	case record.Withdrawn:
		return Outcome{Saved: batch.After, Refusal: message.ErrRemoved}
	case !record.File || batch.Kept > length || len(batch.Messages) > 0:
		return Outcome{Saved: batch.After, Refusal: message.ErrProtocol}
	}
	if batch.Kept > record.Fetched {
		record.Fetched = batch.Kept
		t.put(replyKey(s.id, number), record, name)
		if record.Fetched == length {
			t.announce(Fetched, s, number)
		}
		if record.Unwanted {
			t.dismiss(s, number)
		}
	}
	return Outcome{Welcome: message.Welcome{Replies: length, Kept: batch.Kept}, Saved: batch.After}
}

// dismiss deletes a reply if it is taken, and otherwise marks it to be deleted then.
// It reports whether the reply is gone.
func (t *txn) dismiss(s *stream, number uint64) (gone bool) {
	record, tail := load[replyRecord](t, replyKey(s.id, number))
	if record.Withdrawn || record.taken(number, s.Kept) {
		t.withdraw(s, number)
		return true
	}
	if !record.Unwanted {
		record.Unwanted = true
		s.Unwanted++
		t.tx.Delete(record.untrimmed(s.id, number))
		t.put(replyKey(s.id, number), record, tail)
	}
	return false
}

// withdraw deletes all of a reply but its position.
func (t *txn) withdraw(s *stream, number uint64) {
	record, tail := load[replyRecord](t, replyKey(s.id, number))
	if record.Withdrawn || number > s.LastReply.Number {
		return
	}
	if record.inPieces() {
		t.removePieces(s, BodyID(record.Tag), record.Size)
	}
	if record.Unwanted {
		s.Unwanted--
	}
	t.refund(s, record.cost(tail))
	t.tx.Delete(record.timer(s.id, number))
	t.tx.Delete(record.untrimmed(s.id, number))
	t.put(replyKey(s.id, number), replyRecord{Tag: record.Tag, Withdrawn: true}, nil)
}

// Withdraw deletes a reply, whether or not the source has it.
func (s *Store) Withdraw(ctx context.Context, id message.StreamID, number uint64) error {
	return s.update(ctx, operation{}, func(t *txn) error {
		stream := t.stream(id)
		if number == 0 || number > stream.LastReply.Number {
			return ErrNotFound
		}
		t.withdraw(stream, number)
		return nil
	})
}

package store

import (
	"context"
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
	InPieces  bool // the content is not in Body, and Piece returns it
	File      bool
	Digest    message.Digest // of a file
	Fetched   int64          // bytes of a file that the source has stored
	Taken     bool           // the source confirmed it while it was held
	Withdrawn bool

	content content
}

// Pending returns the next replies after one that a connection has sent. It returns
// message.ErrLost if the store no longer holds that one.
func (store *Store) Pending(ctx context.Context, id message.StreamID, sent message.Position, limit int) ([]Reply, error) {
	s := store.of(id)
	op := operation{looks: true, fromSource: true, expect: []key{replyKey(s.alias(id), sent.Number+1)}}
	return onStream(ctx, s, id, op, func(t *txn, stream *stream) ([]Reply, error) {
		if stream.Banned {
			return nil, message.ErrBanned
		} else if !t.holdsReply(stream, sent) {
			return nil, message.ErrLost
		}
		return t.repliesAfter(stream, sent.Number, limit), nil
	})
}

// Replies returns the next replies after the one numbered after, with their bodies: at
// most limit, and about 4 MiB.
func (store *Store) Replies(ctx context.Context, id message.StreamID, after uint64, limit int) ([]Reply, error) {
	s := store.of(id)
	replies, err := onStream(ctx, s, id, operation{looks: true}, func(t *txn, stream *stream) ([]Reply, error) {
		if !stream.exists() {
			return nil, ErrNotFound
		}
		return t.repliesAfter(stream, after, limit), nil
	})
	if err != nil {
		return nil, err
	}
	var large []*Reply
	var bodies []content
	for i, size := 0, int64(0); i < len(replies); i++ {
		if reply := &replies[i]; size >= kv.ScanBytes {
			replies = replies[:i]
		} else if !reply.File {
			if size += reply.Size; reply.InPieces {
				large, bodies = append(large, reply), append(bodies, reply.content)
			}
		}
	}
	joined, err := s.join(ctx, bodies)
	for i, body := range joined {
		if large[i].Body = body; body == nil {
			*large[i] = Reply{Position: large[i].Position, Body: []byte{}, Taken: large[i].Taken, Withdrawn: true}
		}
	}
	return replies, err
}

func (t *txn) repliesAfter(s *stream, after uint64, limit int) (replies []Reply) {
	var deleted *arrivals
	for number := min(after, s.Replies.Count) + 1; number <= s.Replies.Count && len(replies) < limit; number++ {
		record, held := t.reply(s, number)
		taken := record.taken(number, s.Kept)
		if !held {
			if deleted == nil {
				deleted = new(t.arrivals(s))
			}
			record.Tag, taken = t.replies(s).position(number).Hash, deleted.taken(number, s.Kept)
		}
		replies = append(replies, Reply{
			Position: message.Position{Number: number, Hash: record.Tag}, Time: timeOf(record.Time),
			Body: append([]byte{}, record.Tail...), Size: record.Size, InPieces: record.inPieces(), File: record.File, Digest: record.digest(),
			Fetched: min(record.Size, int64(record.Fetched)*message.ChunkSize),
			Taken:   taken, Withdrawn: !held, content: record.content,
		})
	}
	return replies
}

func (r replyRecord) digest() message.Digest {
	if !r.Digested {
		return message.Digest{}
	}
	return message.Digest(r.Origin)
}

// taken reports whether the source has stored a reply that is held, or for a file its content.
func (r replyRecord) taken(number, kept uint64) bool {
	if r.File {
		return r.Fetched == message.DownloadLength(r.Size)
	}
	return number <= kept
}

// replyPosition returns a reply's number and tag. The tag is zero if the store does not know it.
func (t *txn) replyPosition(s *stream, number uint64) message.Position {
	if number == 0 || number > s.Replies.forgotten() {
		return t.replies(s).position(number)
	}
	record, _ := t.reply(s, number)
	return message.Position{Number: number, Hash: record.Tag}
}

// holdsReply reports whether a reply that a source has been sent agrees with the store, as far as that can tell.
func (t *txn) holdsReply(s *stream, position message.Position) bool {
	own := t.replyPosition(s, position.Number)
	return position.Number <= s.Replies.Count && (own == position || own.Hash == message.Hash{})
}

// keep notes that the source has stored the replies up to a number.
func (t *txn) keep(s *stream, kept uint64) {
	if kept <= s.Kept {
		return
	}
	first := s.Kept + 1
	s.Kept = kept
	for number := first; number <= min(kept, s.Dismissed) && s.Received.Bytes > 0; number++ {
		if record, held := t.reply(s, number); held && !record.File {
			t.withdraw(s, number)
		}
	}
	t.announce(noticeTaken, s, kept)
}

// noteDownload records how much of a file the source has stored. The outcome's
// Replies is how many chunks there are.
func (t *txn) noteDownload(s *stream, batch Batch) Outcome {
	number := batch.Download.Number
	record, held := t.reply(s, number)
	length := message.DownloadLength(record.Size)
	switch {
	case !t.holdsReply(s, batch.Download):
		return Outcome{Saved: batch.After, Refusal: message.ErrLost}
	case !held:
		return Outcome{Saved: batch.After, Refusal: message.ErrRemoved}
	case !record.File || batch.Kept > length || len(batch.Messages) > 0:
		return Outcome{Saved: batch.After, Refusal: message.ErrProtocol}
	}
	if batch.Kept > record.Fetched {
		t.setFetched(s, number, record, batch.Kept)
	}
	return Outcome{Welcome: message.Welcome{Replies: length, Kept: batch.Kept}, Saved: batch.After}
}

// setFetched records that the source has stored more chunks of a file.
func (t *txn) setFetched(s *stream, number uint64, record replyRecord, chunks uint64) {
	record.Fetched = chunks
	t.save(replyKey(s.alias, number), &record)
	if chunks < message.DownloadLength(record.Size) {
		return
	}
	t.changeArrivals(s, func(a *arrivals) { a.fetched(number) })
	t.announce(noticeFetched, s, number)
	if number <= s.Dismissed {
		t.withdraw(s, number)
	}
}

// hasReply reports whether the stream has had the reply of an ItemReply or an ItemDownload.
func (t *txn) hasReply(s *stream, item message.Item) bool {
	return message.ReplyItem(item.Kind, t.replyPosition(s, item.Number)) == item
}

// dismiss deletes the replies up to a number that are taken, and the rest as soon as they are.
func (t *txn) dismiss(s *stream, through uint64) {
	for number := s.Dismissed + 1; number <= through && s.Received.Bytes > 0; number++ {
		if record, held := t.reply(s, number); held && record.taken(number, s.Kept) {
			t.withdraw(s, number)
		}
	}
	s.Dismissed = max(s.Dismissed, through)
}

// withdraw deletes a reply, if it is held. Its tag and key stay for as long as they are in their trails.
func (t *txn) withdraw(s *stream, number uint64) {
	record, held := t.reply(s, number)
	if !held {
		return
	}
	taken := record.taken(number, s.Kept)
	if !taken {
		t.changeArrivals(s, func(a *arrivals) { a.lack(number) })
	}
	if record.inPieces() {
		t.release(record.content)
		if !taken {
			t.announce(noticeChange, s, 0)
		}
	}
	t.releaseKey(s, number, record)
	t.refund(&s.Received, record.cost())
	t.delete(replyKey(s.alias, number))
}

// Withdraw deletes a reply, whether or not the source has it.
func (store *Store) Withdraw(ctx context.Context, id message.StreamID, number uint64) error {
	return store.WithdrawKeyed(ctx, id, number, "")
}

// WithdrawKeyed is Withdraw for a reply that must have a key, unless that is empty.
func (store *Store) WithdrawKeyed(ctx context.Context, id message.StreamID, number uint64, idempotency string) error {
	s := store.of(id)
	return s.update(ctx, id, operation{expect: []key{replyKey(s.alias(id), number)}}, func(t *txn, stream *stream) error {
		if number == 0 || number > stream.Replies.Count {
			return ErrNotFound
		}
		if idempotency != "" && idempotency != PresentReply && t.keyOf(stream, t.names.idempotency(id, idempotency)).Number != number {
			return ErrNotFound
		}
		t.withdraw(stream, number)
		return nil
	})
}

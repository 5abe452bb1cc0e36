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
	type page struct {
		replies []Reply
		sending
	}
	read := func(looks bool) (page, error) {
		op := operation{looks: looks, fromSource: true, expect: []key{replyKey(s.alias(id), sent.Number+1)}}
		if !looks {
			op.only = &id
		}
		return onStream(ctx, s, id, op, func(t *txn, stream *stream) (p page, _ error) {
			if stream.Banned {
				return p, message.ErrBanned
			} else if !t.holdsReply(stream, sent) {
				return p, message.ErrLost
			}
			p.replies = t.repliesAfter(stream, sent.Number, limit)
			if p.sending = t.sendingOf(stream, p.replies); !looks {
				t.noteSending(stream, p.sending)
			}
			return p, nil
		})
	}
	seen, err := read(true)
	if seen.isEmpty() {
		return seen.replies, err
	}
	noted, err := read(false)
	if errors.Is(err, kv.ErrFull) { // a source can still read
		s.log.numbers.record(seen.marks)
		return seen.replies, nil
	}
	return noted.replies, err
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
	t.tellKept(s, first)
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
		return t.lost(s, batch)
	case !held:
		return Outcome{Saved: batch.After, Refusal: message.ErrRemoved}
	case !record.File || batch.Kept > length || len(batch.Messages) > 0:
		return Outcome{Saved: batch.After, Refusal: message.ErrProtocol}
	}
	if batch.Kept > record.Fetched {
		t.setFetched(s, number, record, batch.Kept)
	} else if batch.Kept == length { // the first commit's process may have died before it marked the file
		t.told = append(t.told, fetchedMark(s.id, number, record))
	}
	return Outcome{Welcome: message.Welcome{Replies: length, Kept: batch.Kept}, Saved: batch.After}
}

// dismiss deletes the replies up to a number that are taken, and the rest as soon as they are.
func (t *txn) dismiss(s *stream, through uint64) {
	for number := s.Dismissed + 1; number <= through && s.Received.Bytes > 0; number++ {
		if record, held := t.reply(s, number); held && record.taken(number, s.Kept) {
			t.withdraw(s, number)
		} else if held {
			delete(t.list(record.List), listed{s.id, number})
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
		if !record.File { // a file is marked only as its source is told, since that may have its name already
			t.told = append(t.told, withdrawnMark(s.id, message.Position{Number: number, Hash: record.Tag}, max(t.termDate(), record.SentIn)))
		}
	}
	if record.inPieces() {
		t.release(record.content)
		if !taken {
			t.announce(noticeChange, s, 0)
		}
	}
	if number > s.Dismissed {
		delete(t.list(record.List), listed{s.id, number})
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
		if reply, held := t.reply(stream, number); idempotency == "" && held {
			if err := t.numbers.check(markOf(id, number, reply)); err != nil {
				return err
			}
		} else if idempotency != "" && idempotency != PresentReply && t.keyOf(stream, t.names.idempotency(id, idempotency)).Number != number {
			return ErrNotFound
		}
		t.withdraw(stream, number)
		return nil
	})
}

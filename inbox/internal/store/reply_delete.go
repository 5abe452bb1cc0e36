package store

import (
	"cmp"
	"context"

	"lanternpost/internal/message"
)

// Withdraw deletes a reply, whether or not the source has it. The reply must have the ref's ID and the key, of which
// one may be left out. A repeat succeeds for as long as the stream remembers those.
func (store *Store) Withdraw(ctx context.Context, id message.StreamID, ref Ref, idempotency string) error {
	return store.do(ctx, store.of(id), &withdrawCall{stream: id, ref: ref, key: idempotency})
}

func (s *shard) withdraw(ctx context.Context, k ticket, id message.StreamID, ref Ref, idempotency string) error {
	return s.updateOnce(ctx, k, id, operation{expect: []key{replyKey(s.alias(id), ref.Number)}}, func(t *txn, stream *stream) error {
		if named, err := t.namesReply(stream, ref, idempotency); !named {
			return cmp.Or(err, ErrNotFound)
		}
		t.withdraw(stream, ref.Number)
		return nil
	})
}

// dismiss deletes the replies up to a number that are taken, and the rest as soon as they are.
func (t *txn) dismiss(s *stream, through uint64) {
	first := s.Dismissed + 1
	s.Dismissed = max(s.Dismissed, through)
	for number := first; number <= through && s.Received.Bytes > 0; number++ {
		t.eraseIfDue(s, number)
	}
}

// eraseIfDue deletes a reply that is taken, if the service has asked for that.
func (t *txn) eraseIfDue(s *stream, number uint64) {
	if record, held := t.reply(s, number); held && record.taken(number, s.Kept) && (record.Erase || number <= s.Dismissed) {
		t.deleteReply(s, number, record)
	}
}

// withdraw deletes a reply, if it is held. Its ID and key stay for as long as they are in their trails.
func (t *txn) withdraw(s *stream, number uint64) {
	if record, held := t.reply(s, number); held {
		t.deleteReply(s, number, record)
	}
}

func (t *txn) deleteReply(s *stream, number uint64, record replyRecord) {
	taken := record.taken(number, s.Kept)
	if !taken {
		t.noteArrival(s, number, (*arrivals).lack)
		t.mark(s) // the source will pass it, which a copy of the store that still holds it must not take for having it
		s.Answers.Doubted = min(s.Answers.Doubted, number-1)
	}
	if record.inPieces() {
		t.release(record.content)
		if !taken {
			t.announce(noticeChange, s, 0)
		}
	}
	if record.Retried {
		t.discardAttempts(s, &s.Received, record.Key)
	}
	if record.isIndexed() {
		t.delete(t.names.fileReplyKey(s.id, record.Tag))
	}
	t.releaseKey(s, number, record)
	t.refund(&s.Received, record.cost())
	t.delete(replyKey(s.alias, number))
}

package store

import (
	"cmp"
	"context"
	"fmt"

	"lanternpost/internal/message"
)

// Withdraw deletes a reply, whether or not the source has it. The reply must have the ref's ID and the key, of which
// one may be left out. A repeat succeeds for as long as the stream remembers those.
func (store *Store) Withdraw(ctx context.Context, id message.StreamID, ref Ref, idempotency string) error {
	return store.do(ctx, store.of(id), &withdrawCall{stream: id, ref: ref, key: idempotency})
}

func (s *shard) withdraw(ctx context.Context, k ticket, id message.StreamID, ref Ref, idempotency string) error {
	return s.updateOnce(ctx, k, id, operation{}, func(t *txn, stream *stream) error {
		if named, err := t.namesReply(stream, ref, idempotency); !named {
			return cmp.Or(err, ErrNotFound)
		}
		t.withdraw(stream, ref.Number)
		return nil
	})
}

// WithdrawByKey settles a reply whose call got no answer. It deletes the reply under a key, if that had been saved by asOf.
// If there is none, it returns ErrNotFound, and the key is refused from then on, as a request with it may be on its way.
func (store *Store) WithdrawByKey(ctx context.Context, id message.StreamID, key string, asOf AsOf) error {
	past, err := partsOf[streamPast](asOf, id, 1)
	if err != nil {
		return err
	} else if key == "" {
		return fmt.Errorf("%w: the key is empty", ErrInvalid)
	}
	return store.do(ctx, store.of(id), &withdrawCall{stream: id, key: key, byKey: true, past: past[0]})
}

func (s *shard) withdrawByKey(ctx context.Context, k ticket, id message.StreamID, key string, past *streamPast) error {
	return s.update(ctx, id, operation{}, func(t *txn, stream *stream) error {
		// To find nothing is a change too, which a repeat of the call must not make again.
		found := t.once(k, 1, func(int) (Ref, error) { return t.withdrawByKey(stream, key, past) })[0]
		if found.Err == nil && found.Ref.Number == 0 {
			return ErrNotFound
		}
		return found.Err
	})
}

// withdrawByKey returns the reply's number, or 0 if there is none.
func (t *txn) withdrawByKey(s *stream, key string, past *streamPast) (Ref, error) {
	digest := t.names.idempotency(s.id, key)
	number := t.keyOf(s, digest).Number
	switch {
	case number == withdrawnKey:
		return Ref{}, nil
	case !t.descendsFrom(s, past), past != nil && number > past.reply:
		return Ref{}, ErrOutdated
	case number != 0:
		t.withdraw(s, number)
	case !s.exists() && t.mayCome(s.id):
		t.create(s)
		fallthrough
	case s.exists():
		t.addKey(s, digest, keyRecord{Number: withdrawnKey, request: request{Content: digest, Ref: digest}}) // which no request has
	}
	return Ref{Number: number}, nil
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

package store

import (
	"context"
	"fmt"

	"lanternpost/internal/base/kv"
)

// Resumption is an operator's word on a held store.
type Resumption uint8

const (
	// Latest says that no other copy of the store has served since this one did.
	Latest Resumption = iota + 1
	// WentBackSendReplies gives up what the store lacks, and deletes the named tokens, since any may have been revoked.
	WentBackSendReplies
	// WentBackWithdrawReplies also withdraws the untaken replies from before the hold, but no reporter's note.
	WentBackWithdrawReplies
)

var (
	errNotHeld   = fmt.Errorf("%w: the store is not held", ErrInvalid)
	errNotLatest = fmt.Errorf("%w: the store is known not to be the latest, so put the latest back, or resume with --went-back", ErrInvalid)
	errUnbacked  = fmt.Errorf("%w: the store is from an early release, and its messages have only now got lasting IDs; make a new backup first, and never restore an older one", ErrInvalid)
)

// Resume ends the hold that asOf names. If it fails midway, the store stays held, and it can be repeated.
func (store *Store) Resume(ctx context.Context, how Resumption, asOf AsOf) error {
	shards, err := store.holds(ctx, 0, [16]byte{})
	hold := describeHold(shards)
	switch {
	case err != nil:
		return err
	case hold == nil:
		return errNotHeld
	case hold.AsOf != asOf:
		return ErrOutdated
	case how == Latest && hold.Cause >= WentBack:
		return errNotLatest
	}
	for _, shard := range shards {
		if shard.unbacked {
			return errUnbacked
		}
	}
	first := firstHold(shards)
	if shards, err = store.holds(ctx, hold.Cause, first); err != nil {
		return err
	}
	step := func(i int, release bool) error {
		return store.do(ctx, i, &resumeCall{how: how, hold: shards[i].ID, first: first, release: release})
	}
	err = together(store.count, func(i int) error { return step(i, false) })
	for i := store.count - 1; i >= 0 && err == nil; i-- {
		err = step(i, true)
	}
	return err
}

// resumeCall does nothing once its hold is over.
type resumeCall struct {
	plainCall
	how     Resumption
	hold    [16]byte // the shard's own
	first   [16]byte // the store's
	release bool     // or else it only prepares for that
}

func (r *resumeCall) request(c *codec) {
	c.byte((*uint8)(&r.how))
	c.array(r.hold[:])
	c.array(r.first[:])
	c.flags(&r.release)
}

func (r *resumeCall) on(ctx context.Context, s *shard) error {
	call := *r
	if !call.release && call.how == WentBackWithdrawReplies {
		return kv.UnlessLasting(s.withdrawUntaken(ctx, call.hold)) // a reply that cannot be read cannot be sent
	} else if !call.release {
		return nil
	}
	_, err := transact(ctx, s.lane, operation{}, func(t *txn) (any, error) {
		if !t.isHeld() || t.Hold.ID != call.hold {
			return nil, nil
		} else if call.how == Latest && t.Hold.Cause >= WentBack { // a source has shown that meanwhile
			return nil, errNotLatest
		} else if call.how != Latest {
			t.giveUpLaterHistory()
		}
		t.Hold = holdRecord{ID: call.first}
		t.delete(heldAtKey())
		t.notices = append(t.notices, notice{kind: noticeUnknown})
		return nil, nil
	})
	if err == nil {
		_ = s.forgetRepliesAtHolds(ctx) // or else the next resumption does
	}
	return err
}

// giveUpLaterHistory makes the shard go on in a way that no other copy of it has.
func (t *txn) giveUpLaterHistory() {
	t.leap()
	t.beginEra()
	if t.ordinal.Index == 0 {
		t.delete(in(tableTokens))
	}
}

// repliesAtHold is how many replies a stream had as a hold began. It is kept only once the stream gets another.
type repliesAtHold struct {
	Hold  [16]byte
	Count uint64
}

func (r *repliesAtHold) fields(c *codec) {
	c.array(r.Hold[:])
	numbers(c, &r.Count)
}

func (t *txn) repliesBeforeHold(s *stream) uint64 {
	if kept, _ := load[repliesAtHold](t, repliesAtKey(s.alias)); kept.Hold == t.Hold.ID {
		return kept.Count
	}
	return s.Replies.Count
}

// spareFromResume comes before a stream gets a reply.
func (t *txn) spareFromResume(s *stream) {
	if t.isHeld() {
		t.save(repliesAtKey(s.alias), &repliesAtHold{t.Hold.ID, t.repliesBeforeHold(s)})
	}
}

func (s *shard) forgetRepliesAtHolds(ctx context.Context) error {
	return s.each(ctx, in(tableHold).byte('r'), func(pair kv.Pair) (task, error) {
		return task{apply: func(t *txn) {
			if !t.isHeld() {
				t.delete(pair.Key)
			}
		}}, nil
	})
}

func (s *shard) withdrawUntaken(ctx context.Context, hold [16]byte) error {
	return s.each(ctx, in(tableReply), func(pair kv.Pair) (task, error) {
		return s.streamTask(pair.Key, func(t *txn, stream *stream) {
			number := lastNumber(pair.Key)
			if stream.alias == t.names.alias(NotesStream) || !t.isHeld() || t.Hold.ID != hold {
				return
			} else if record, held := t.reply(stream, number); held && !record.taken(number, stream.Kept) && number <= t.repliesBeforeHold(stream) {
				t.deleteReply(stream, number, record)
			}
		}), nil
	})
}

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
	errUnbacked  = fmt.Errorf("%w: the store is from an early release, and its messages have only now got lasting IDs; whatever it has lost gets another ID if it is sent again, so a service may act on that twice. Make a new backup first, and never restore an older one", ErrInvalid)
)

// Resume ends the hold that asOf names, by one commit in the first shard. If it fails before that, every shard stays held.
// After that, the next call that asks for the hold releases any shard that is left.
func (store *Store) Resume(ctx context.Context, how Resumption, asOf AsOf) error {
	shards, err := store.presentHolds(ctx)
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
	decided := resumption{How: how}
	for _, shard := range shards {
		decided.Holds = append(decided.Holds, shard.ID)
	}
	if err := together(store.count, func(i int) error { return store.do(ctx, i, &resumeCall{how: how, hold: shards[i].ID, first: first}) }); err != nil {
		return err
	}
	decision := resumeCall{how: how, hold: shards[0].ID, first: first, release: true, decided: &decided}
	if err := store.do(ctx, 0, &decision); err != nil {
		return err
	} else if decision.overtaken {
		return ErrOutdated
	}
	return store.releaseOthers(ctx, first, decided)
}

// resumption is the first shard's record of an operator's word, until the other shards have followed it.
type resumption struct {
	How   Resumption
	Holds [][16]byte // that it ends, by shard
}

func (r *resumption) fields(c *codec) {
	c.byte((*uint8)(&r.How))
	list(c, &r.Holds, func(id *[16]byte) { c.array(id[:]) })
}

// unfinishedResumption returns none once the shard is held again.
func (t *txn) unfinishedResumption() *resumption {
	row, _ := t.snapshot.get(resumedKey()) // without it, the other shards' holds spread back
	if found, err := decode[resumption](row); err == nil && len(found.Holds) == int(t.ordinal.Count) && !t.isHeld() {
		return &found
	}
	return nil
}

func (store *Store) releaseOthers(ctx context.Context, first [16]byte, decided resumption) error {
	err := together(store.count-1, func(i int) error {
		return store.do(ctx, i+1, &resumeCall{how: decided.How, hold: decided.Holds[i+1], first: first, release: true})
	})
	if err == nil {
		_ = store.do(ctx, 0, &resumeCall{first: first, finished: true}) // or else the next call that asks for the hold does
	}
	return err
}

// resumeCall does nothing once its hold is over. It only prepares a shard, unless it has release or finished.
type resumeCall struct {
	plainCall
	how     Resumption
	hold    [16]byte // the shard's own
	first   [16]byte // the store's
	release bool
	// These are for the first shard.
	decided   *resumption
	finished  bool // every shard has followed
	overtaken bool // in the answer: another hold or another word has come first
}

func (r *resumeCall) request(c *codec) {
	c.byte((*uint8)(&r.how))
	c.array(r.hold[:])
	c.array(r.first[:])
	if c.flags(&r.release, &r.finished); !c.ended() {
		optionalPart(&r.decided, c)
	}
}

func (r *resumeCall) answer(c *codec) {
	if !c.ended() {
		c.flags(&r.overtaken)
	}
}

func (r *resumeCall) on(ctx context.Context, s *shard) (err error) {
	call := *r
	switch {
	case call.finished:
		return s.lane.change(ctx, operation{}, func(t *txn) {
			if t.Hold == (holdRecord{ID: call.first}) {
				t.takeSign(resumedKey())
			}
		})
	case call.release:
		if r.overtaken, err = transact(ctx, s.lane, operation{}, call.endHold); err == nil {
			_ = s.forgetRepliesAtHolds(ctx) // or else the next resumption does
		}
		return err
	case call.how == WentBackWithdrawReplies:
		return kv.UnlessLasting(s.withdrawUntaken(ctx, call.hold)) // a reply that cannot be read cannot be sent
	}
	return nil
}

func (r resumeCall) endHold(t *txn) (overtaken bool, _ error) {
	if !t.isHeld() || t.Hold.ID != r.hold {
		earlier := t.unfinishedResumption()
		return t.isHeld() || earlier != nil && earlier.How != r.how, nil
	} else if r.how == Latest && t.Hold.Cause >= WentBack { // a source has shown that meanwhile
		t.holdAnew(WentBack) // since the other shards take this hold for ended
		return false, errNotLatest
	} else if r.how != Latest {
		t.giveUpLaterHistory()
	}
	if t.Hold = (holdRecord{ID: r.first}); r.decided != nil {
		t.save(resumedKey(), r.decided)
	}
	t.noteResumption(r.how != Latest)
	t.delete(heldAtKey())
	t.notices = append(t.notices, notice{kind: noticeUnknown})
	return false, nil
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

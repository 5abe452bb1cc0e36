package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/message"
)

// ReplyAll adds replies. Those to one stream keep their order: once one has failed in a way that a
// retry could mend, the stream's later ones fail alike, unless they are repeats.
func (store *Store) ReplyAll(ctx context.Context, drafts []Draft) []Result {
	b := replyBatch{store, slices.Clone(drafts), make([]Result, len(drafts)), map[message.StreamID]*error{}}
	indexes := make([][]int, store.count)
	for i, d := range drafts {
		database := DatabaseOf(d.Stream, len(indexes))
		indexes[database], b.stalled[d.Stream] = append(indexes[database], i), new(error)
	}
	indexes = slices.DeleteFunc(indexes, func(own []int) bool { return own == nil })
	_ = together(len(indexes), func(i int) error {
		b.addWithCopies(ctx, fileCopies{store, store.of(drafts[indexes[i][0]].Stream), map[FileRef]*foreignFile{}}, indexes[i])
		return nil
	})
	return b.results
}

// replyBatch is one call of ReplyAll. All that belongs to a stream is left to that stream's lane.
type replyBatch struct {
	store   *Store
	drafts  []Draft
	results []Result
	stalled map[message.StreamID]*error // what the stream's next drafts fail with, if anything
}

// addWithCopies adds one database's drafts. It makes each copy when its turn has come, so that none
// waits for the others, and a retry gets further.
func (b replyBatch) addWithCopies(ctx context.Context, copies fileCopies, indexes []int) {
	defer copies.discard(ctx)
	needed, added := copies.find(ctx, b.drafts, indexes), 0
	for n, i := range indexes {
		if d := b.drafts[i]; needed[i] && d.foreign.uncopied() {
			b.add(ctx, copies.to, indexes[added:n])
			if added = n; *b.stalled[d.Stream] == nil {
				copies.copy(ctx, d.foreign)
			}
		}
	}
	b.add(ctx, copies.to, indexes[added:])
}

// add adds the drafts at some indexes, and sets the results there.
func (b replyBatch) add(ctx context.Context, shard int, indexes []int) {
	var result outcome
	for len(indexes) > 0 {
		count := 0
		for size := 0; count < len(indexes) && size < groupBytes; count++ {
			size += max(len(b.drafts[indexes[count]].Body), leastReply)
		}
		aroundDamage(indexes[:count], func(step []int) error {
			if result.failure != nil {
				return result.failure
			}
			return b.addStep(ctx, shard, step)
		}, func(step []int, err error) {
			result.note(err)
			for _, i := range step {
				b.results[i].Err = cmp.Or(err, b.results[i].Err)
				stall := b.stalled[b.drafts[i].Stream]
				*stall = cmp.Or(*stall, stallAfter(b.results[i].Err))
			}
		})
		indexes = indexes[count:]
	}
}

// addStep adds the drafts at some indexes in one commit, and sets their results if that succeeds.
func (b replyBatch) addStep(ctx context.Context, shard int, indexes []int) error {
	call := draftsCall{drafts: make([]Draft, len(indexes)), known: knownOf(ctx, shard)}
	for n, i := range indexes {
		call.drafts[n] = b.drafts[i]
		call.drafts[n].stalled = *b.stalled[b.drafts[i].Stream]
	}
	err := b.store.do(ctx, shard, &call)
	refusals := make([]error, len(call.results))
	for n, result := range call.results {
		b.results[indexes[n]], refusals[n] = result, result.Err
	}
	b.store.findHorizonAfter(ctx, shard, errors.Join(refusals...))
	return err
}

// stallAfter returns what a stream's later drafts fail with, or nil if they overtake nothing.
func stallAfter(err error) error {
	for _, final := range []error{nil, ErrNotFound, ErrConflict, ErrKeyExpired, ErrInvalid, message.ErrTooLarge, message.ErrBanned, message.ErrExpired} {
		if errors.Is(err, final) {
			return nil
		}
	}
	return fmt.Errorf("it follows a reply to the same stream that failed: %w", err)
}

// addDrafts adds replies in one commit.
func (s *shard) addDrafts(ctx context.Context, k ticket, drafts []Draft, known *knownPlace) ([]Result, error) {
	var op operation
	drafts, named := slices.Clone(drafts), s.names.Load()
	for i := range drafts {
		d := &drafts[i]
		// The commit may outlast a cancelled call.
		if d.Body = bytes.Clone(d.Body); d.File != nil {
			d.File = new(*d.File)
		}
		if d.foreign != nil {
			d.foreign = new(*d.foreign)
		}
		d.digest, d.request = named.idempotency(d.Stream, d.Key), textRequest(d.Key, d.Body)
		op.bytes += max(len(d.Body), leastReply)
	}
	if err := s.checkForwards(ctx, drafts); err != nil {
		return nil, err
	}
	s.digestForwards(ctx, drafts)
	op.chat = op.bytes <= len(drafts)*InlineSize
	return transact(ctx, s.lane, op, func(t *txn) ([]Result, error) {
		stalled := map[message.StreamID]error{}
		return t.once(k, len(drafts), func(i int) (Ref, error) {
			d := drafts[i]
			if t.names != named {
				d = t.withDigest(d)
			}
			ahead := cmp.Or(d.stalled, stalled[d.Stream])
			ref, err := t.addDraft(t.stream(d.Stream), d, cmp.Or(ahead, t.checkNotOvertaken(deletionVerdicts, d.Stream, known)))
			if err != nil {
				stalled[d.Stream] = cmp.Or(ahead, stallAfter(err))
			}
			return ref, err
		}), nil
	})
}

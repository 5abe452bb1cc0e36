package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"lanternpost/internal/base/kv"
)

// MaxPage is the most entries that Next returns, and the most refs that it takes. A busy consumer gets a page for
// every two or three commits, so a page holds as much chat as they can save.
const MaxPage = 4000

// SmallPage is enough bytes for a full page of chat.
const SmallPage = 512 << 10

// ErrLargePage is the answer to a Small step whose page has more. Its refs have counted.
var ErrLargePage = errors.New("the page is not small")

// Step is what a consumer asks of Next.
type Step struct {
	// Ack names messages that the consumer has acted on. A ref that names none any more is ignored.
	Ack []Ref
	// Delete deletes those messages, for everyone.
	Delete bool
	// Shard is the one to read, from 1. With 0 they take turns.
	Shard int
	// Limit is the most messages to return. It is MaxPage if it is not from 1 to that.
	Limit int
	// Small says that the caller has room for only SmallPage bytes.
	Small bool

	known *knownPlace
}

// Next stores a consumer's acknowledgements, and returns the oldest messages of one shard that it has not
// acknowledged: at most the limit, and about 4 MiB. Those of one stream are in order. An empty page means that
// every shard which was to be read has answered, and has none. To wait for one, use Grown. After
// an error other than ErrIncomplete, only some of the refs may have counted.
func (store *Store) Next(ctx context.Context, name string, step Step) ([]Entry, error) {
	c, err := consumerNamed(name)
	if err = cmp.Or(err, step.check(store.count)); err != nil {
		return nil, err
	}
	if step.Limit <= 0 || step.Limit > MaxPage {
		step.Limit = MaxPage
	}
	if store.count == 1 {
		step.Shard = 1
	}
	acks, turn := make([][]Ref, store.count), rand.N(store.count)
	for _, ref := range step.Ack {
		i := store.issuer(ref.Place())
		acks[i], turn = append(acks[i], ref), i+1
	}
	if err := together(store.count, func(i int) (err error) {
		if len(acks[i]) > 0 && i != step.Shard-1 { // the shard that is read takes its own with the page
			_, err = store.nextIn(ctx, i, c, Step{Ack: acks[i], Delete: step.Delete})
		}
		return err
	}); err != nil {
		return nil, err
	} else if step.Shard == 0 {
		return store.firstPage(ctx, turn, c, Step{Limit: step.Limit, Small: step.Small})
	}
	step.Ack = acks[step.Shard-1]
	return store.nextIn(ctx, step.Shard-1, c, step)
}

func (store *Store) nextIn(ctx context.Context, shard int, c consumer, step Step) ([]Entry, error) {
	call := nextCall{consumer: c, step: step}
	call.step.known = knownOf(ctx, shard)
	err := store.do(ctx, shard, &call)
	store.findHorizonAfter(ctx, shard, err)
	tellHorizon(ctx, shard, call.head)
	return call.page, err
}

func (step Step) check(shards int) error {
	if step.Shard < 0 || step.Shard > shards {
		return fmt.Errorf("%w: there is no shard %d: the inbox has %d, counted from 1", ErrInvalid, step.Shard, shards)
	} else if len(step.Ack) > MaxPage {
		return fmt.Errorf("%w: one call acknowledges at most %d messages", ErrInvalid, MaxPage)
	}
	for _, ref := range step.Ack {
		if err := ref.check(); err != nil {
			return err
		}
	}
	return nil
}

// next takes a step at once. Its refs are all the shard's own, and with a limit of 0 it reads nothing.
func (s *shard) next(ctx context.Context, k ticket, c consumer, step Step) ([]Entry, error) {
	refs := sortRefs(step.Ack)
	if step.Delete {
		if err := s.checkNotDropped(ctx, c, step); err != nil {
			return nil, err
		} else if err := s.deleteAll(ctx, refs); err != nil {
			return nil, err
		}
	}
	for bodiless := Place(0); ; {
		found, err := s.review(ctx, k, c, refs, step)
		switch {
		case errors.Is(err, errReconnected):
			continue
		case step.Delete && len(refs) > 0 && (errors.Is(err, kv.ErrFull) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrOutdated)):
			refs = nil // what is deleted does not come again, even if the row cannot say so
			continue
		case err != nil || step.Limit == 0:
			return nil, err
		case found.large:
			return nil, ErrLargePage
		}
		if refs = nil; len(found.page) == 0 {
			return nil, s.obstacle(ctx, c, found.damage)
		} else if page, err := s.entriesIn(ctx, found.page, false); len(page) > 0 || err != nil {
			return page, err
		} else if placeOf(found.page[0]) == bodiless {
			return nil, errDamaged
		}
		bodiless = placeOf(found.page[0]) // it has just been deleted
	}
}

// checkNotDropped comes before a step deletes anything.
func (s *shard) checkNotDropped(ctx context.Context, c consumer, step Step) error {
	if len(step.Ack) == 0 {
		return nil
	}
	op := operation{looks: true}
	_, err := transact(ctx, s.lane, op, func(t *txn) (any, error) {
		return nil, cmp.Or(t.checkServes(step.known), t.checkNotOvertaken(dropVerdicts, c.hash(), step.known))
	})
	return err
}

// review makes the one transaction of a step. Without refs it writes nothing.
func (s *shard) review(ctx context.Context, k ticket, c consumer, refs sortedRefs, step Step) (*review, error) {
	op := operation{bytes: bulkSize, looks: len(refs) == 0}
	settled, atHand := s.peekSettlement() // which keeps the walk out of a commit that is still being written
	var r *review
	var walked *snapshot // the rest of a group may have this run again, and one walk is enough
	var before runs[Place]
	return transact(ctx, s.lane, op, func(t *txn) (*review, error) {
		if err := t.checkServes(step.known); err != nil {
			return nil, err
		} else if !atHand {
			settled.through = t.sumBefore.Head
		} else if !s.stillHolds(settled) {
			return nil, errReconnected
		}
		if acked := t.acked(c); t.snapshot != walked || !slices.Equal(acked, before) {
			r, walked, before = &review{refs: refs, limit: t.answerable(step.Limit), acked: slices.Clone(acked)}, t.snapshot, acked
			r.err = r.walk(t.snapshot.ctx, t.snapshot.from, settled.through)
			if r.large = step.Small && r.isLarge(); r.large {
				r.page = nil
			}
		}
		if t.note(r.err); op.looks {
			return r, nil
		}
		return r, t.onceOnly(k, func() error {
			if err := t.checkNotOvertaken(dropVerdicts, c.hash(), step.known); err != nil {
				return err
			}
			return t.setAcked(c, r.acked)
		})
	})
}

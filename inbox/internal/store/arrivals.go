package store

import (
	"context"
	"errors"

	"lanternpost/internal/base/kv"
)

// arrivals says where a stream's Kept misleads about what its source has. That passes a file as
// soon as the source has its name, and a deleted reply as soon as the source has word of that.
type arrivals struct {
	Lacked  runs[uint64] // files that are yet to be fetched, and replies that were deleted before they were taken
	Fetched runs[uint64] // files that are, though Kept has yet to pass them
}

func (a *arrivals) fields(c *codec) {
	for _, s := range []*runs[uint64]{&a.Lacked, &a.Fetched} {
		count := uint64(len(*s))
		if numbers(c, &count); c.reading {
			c.damaged = c.damaged || count > remembered
			*s = make(runs[uint64], min(count, remembered))
		}
		for i := range *s {
			numbers(c, &(*s)[i][0], &(*s)[i][1])
		}
	}
}

// taken reports whether the source has a reply.
func (a arrivals) taken(number, kept uint64) bool {
	return (number <= kept || a.Fetched.has(number)) && !a.Lacked.has(number)
}

// count returns how many replies the source has.
func (a arrivals) count(kept uint64) uint64 {
	return kept - a.Lacked.countTo(kept) + a.Fetched.countTo(1<<63) - a.Fetched.countTo(kept)
}

func (a *arrivals) lack(number uint64) { a.Lacked.add(number, number) }

func (a *arrivals) fetched(number uint64) {
	a.Lacked.cut(number, number)
	a.Fetched.add(number, number)
}

// bound keeps each set to as many runs as a trail has items. It forgets the oldest, and in
// such a way that no reply counts as taken that was not.
func (a *arrivals) bound(kept uint64) {
	if len(a.Lacked) > remembered {
		a.Lacked[1][0] = a.Lacked[0][0]
		a.Lacked = a.Lacked[1:]
	}
	for len(a.Fetched) > remembered || len(a.Fetched) > 0 && a.Fetched[0][1] <= kept {
		a.Fetched = a.Fetched[1:]
	}
}

// cost is what the row counts for. It is not stored while it is empty.
func (a arrivals) cost() int64 {
	if runs := len(a.Lacked) + len(a.Fetched); runs > 0 {
		return rowCost + 16*int64(runs)
	}
	return 0
}

func (t *txn) arrivals(s *stream) arrivals {
	a, _ := load[arrivals](t, arrivalsKey(s.alias))
	return a
}

func (t *txn) changeArrivals(s *stream, change func(*arrivals)) {
	a := t.arrivals(s)
	before := a.cost()
	change(&a)
	a.bound(s.Kept)
	if t.remember(a.cost() - before); a.cost() > 0 {
		t.save(arrivalsKey(s.alias), &a)
	} else if before > 0 {
		t.delete(arrivalsKey(s.alias))
	}
}

// lackUnlessKept notes a reply that an earlier release has deleted. Of one that Kept has passed, nothing says which came first.
func (t *txn) lackUnlessKept(s *stream, number uint64) {
	if number > s.Kept && !t.arrivals(s).Fetched.has(number) {
		t.changeArrivals(s, func(a *arrivals) { a.lack(number) })
	}
}

// listOldArrivals fills in the arrivals and the digests for old keys, which an earlier format lacks, unless that is done.
func (s *shard) listOldArrivals(ctx context.Context) error {
	if _, err := s.need(ctx, in(tableUnlisted)); errors.Is(err, ErrNotFound) || errors.Is(err, kv.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	for _, list := range []func(context.Context) error{s.listUnfetched, s.listDeletedUnread, s.digestOldReplies} {
		if err := unlessDamage(list(ctx)); err != nil {
			return err
		}
	}
	return s.lanes[0].change(ctx, operation{}, func(t *txn) { t.delete(in(tableUnlisted)) })
}

func (s *shard) listDeletedUnread(ctx context.Context) error {
	return s.each(ctx, in(tableStream), in(tableStream).end(), nil, func(pair kv.Pair) (task, error) {
		record, err := decode[streamRecord](pair.Value)
		var steps []task
		for after := record.Kept; after < record.Replies.Count; after += deleteStep {
			last := min(after+deleteStep, record.Replies.Count)
			step := s.streamTask(pair.Key, func(t *txn, stream *stream) {
				for number := after + 1; number <= min(last, stream.Replies.Count); number++ {
					if _, held := t.reply(stream, number); !held {
						t.lackUnlessKept(stream, number)
					}
				}
			})
			step.size = int(last - after)
			steps = append(steps, step)
		}
		if len(steps) == 0 {
			return task{}, err
		}
		return steps[0], steps[0].lane.perform(ctx, steps[1:], nil) // most streams have one, which shares a commit
	})
}

func (s *shard) listUnfetched(ctx context.Context) error {
	unfetched := func(r replyRecord) bool { return r.File && !r.taken(0, 0) }
	return s.each(ctx, in(tableReply), in(tableReply).end(), nil, func(pair kv.Pair) (task, error) {
		if record, err := decode[replyRecord](pair.Value); err != nil || !unfetched(record) {
			return task{}, err
		}
		return s.streamTask(pair.Key, func(t *txn, stream *stream) {
			if record, _ := t.reply(stream, lastNumber(pair.Key)); unfetched(record) {
				t.changeArrivals(stream, func(a *arrivals) { a.lack(lastNumber(pair.Key)) })
			}
		}), nil
	})
}

// forgetReplies removes what a stream that holds no reply remembers of them.
func (t *txn) forgetReplies(s *stream) {
	t.replies(s).restart(0)
	t.keys(s).restart(0)
	t.changeArrivals(s, func(a *arrivals) { *a = arrivals{} })
}

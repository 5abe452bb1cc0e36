package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lanternpost/internal/base/kv"
)

// arrivals says where a stream's Kept misleads about what its source has. That passes a file as
// soon as the source has its name, and a deleted reply as soon as the source has word of that.
type arrivals struct {
	Lacked  numberSet // files that are yet to be fetched, and replies that were deleted before they were taken
	Fetched numberSet // files that are, though Kept has yet to pass them
}

func (a *arrivals) fields(c *codec) {
	a.Lacked.fields(c)
	a.Fetched.fields(c)
}

// taken reports whether the source has a reply.
func (a arrivals) taken(number, kept uint64) bool {
	return (number <= kept || a.Fetched.has(number)) && !a.Lacked.has(number)
}

// count returns how many replies the source has.
func (a arrivals) count(kept uint64) uint64 {
	return kept - a.Lacked.countTo(kept) + a.Fetched.countTo(1<<63) - a.Fetched.countTo(kept)
}

func (a *arrivals) fetched(number uint64) {
	a.Lacked.remove(number)
	a.Fetched.add(number)
}

// bound keeps each set to as many runs as a trail has items. It forgets the oldest, and in
// such a way that no reply counts as taken that was not.
func (a *arrivals) bound(kept uint64) {
	if len(a.Lacked) > remembered {
		a.Lacked[1].first = a.Lacked[0].first
		a.Lacked = a.Lacked[1:]
	}
	for len(a.Fetched) > remembered || len(a.Fetched) > 0 && a.Fetched[0].last <= kept {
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
		t.changeArrivals(s, func(a *arrivals) { a.Lacked.add(number) })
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
				t.changeArrivals(stream, func(a *arrivals) { a.Lacked.add(lastNumber(pair.Key)) })
			}
		}), nil
	})
}

// numberSet holds numbers as runs, which are in order and do not touch.
type numberSet []numberRun

type numberRun struct{ first, last uint64 }

func (s *numberSet) fields(c *codec) {
	count := uint64(len(*s))
	if numbers(c, &count); c.reading {
		c.damaged = c.damaged || count > remembered
		*s = make(numberSet, min(count, remembered))
	}
	for i := range *s {
		numbers(c, &(*s)[i].first, &(*s)[i].last)
	}
}

// find returns the place of the run that has a number, or else of the next.
func (s numberSet) find(number uint64) (place int, found bool) {
	place, _ = slices.BinarySearchFunc(s, number, func(run numberRun, number uint64) int { return cmp.Compare(run.last, number) })
	return place, place < len(s) && s[place].first <= number
}

func (s numberSet) has(number uint64) bool {
	_, found := s.find(number)
	return found
}

func (s numberSet) countTo(last uint64) (count uint64) {
	for _, run := range s {
		if run.first <= last {
			count += min(run.last, last) - run.first + 1
		}
	}
	return count
}

func (s *numberSet) add(number uint64) {
	from, found := s.find(number)
	if found {
		return
	}
	run, to := numberRun{number, number}, from
	if to < len(*s) && (*s)[to].first == number+1 {
		run.last, to = (*s)[to].last, to+1
	}
	if from > 0 && (*s)[from-1].last == number-1 {
		run.first, from = (*s)[from-1].first, from-1
	}
	*s = slices.Replace(*s, from, to, run)
}

func (s *numberSet) remove(number uint64) {
	if place, found := s.find(number); found {
		rest := []numberRun{{(*s)[place].first, number - 1}, {number + 1, (*s)[place].last}}
		*s = slices.Replace(*s, place, place+1, slices.DeleteFunc(rest, func(run numberRun) bool { return run.first > run.last })...)
	}
}

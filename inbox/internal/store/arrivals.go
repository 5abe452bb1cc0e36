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

// listOldFiles adds to the arrivals the files that a store of format 3 held unfetched, unless that is done.
func (s *shard) listOldFiles(ctx context.Context) error {
	if _, err := s.need(ctx, in(tableUnlisted)); errors.Is(err, ErrNotFound) || errors.Is(err, kv.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	unfetched := func(r replyRecord) bool { return r.File && !r.taken(0, 0) }
	if err := s.each(ctx, in(tableReply), in(tableReply).end(), nil, func(pair kv.Pair) (task, error) {
		if record, err := decode[replyRecord](pair.Value); err != nil || !unfetched(record) {
			return task{}, err
		}
		return s.streamTask(pair.Key, func(t *txn, stream *stream) {
			if record, _ := t.reply(stream, lastNumber(pair.Key)); unfetched(record) {
				t.changeArrivals(stream, func(a *arrivals) { a.Lacked.add(lastNumber(pair.Key)) })
			}
		}), nil
	}); err != nil && !errors.Is(err, kv.ErrDamaged) { // the database logs damage, and the rest of it must open
		return err
	}
	return s.lanes[0].change(ctx, operation{}, func(t *txn) { t.delete(in(tableUnlisted)) })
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

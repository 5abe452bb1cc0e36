package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"lanternpost/internal/base/kv"
)

// tidyTime is how long one sweep may spend on what an earlier format has left.
const tidyTime = 2 * time.Second

// untidyTables are in the order in which tidy walks them.
var untidyTables = []byte{tableOldTerms, tableOldCopy, tableLog, tableReply, tableOldTrims}

// tidy goes on with rounding an earlier format's times, and deleting the rows that only it needed.
func (s *shard) tidy(ctx context.Context) error {
	for until := s.Uptime() + tidyTime; s.Uptime() < until; {
		from, err := s.need(ctx, in(tableUntidy))
		if errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		next, _, err := s.onePage(ctx, from, in(from[0]).end(), walkStep, s.tidying)
		if err := unlessDamage(err); err != nil {
			return err
		}
		if later := untidyTables[slices.Index(untidyTables, from[0])+1:]; next == nil && len(later) > 0 {
			next = in(later[0])
		}
		if err := s.lanes[0].change(ctx, operation{expect: []key{in(tableUntidy)}}, func(t *txn) {
			if bytes.Equal(t.get(in(tableUntidy)), from) { // or another process, or a restore, has moved it
				t.put(in(tableUntidy), next)
			}
			t.deleted = true
		}); err != nil {
			return err
		}
	}
	return nil
}

// tidying returns the task for one row.
func (s *shard) tidying(pair kv.Pair) (task, error) {
	rounded := func(stamp int64) int64 {
		if stepStart(stamp) != stamp {
			return stamp
		}
		return stampOf(time.UnixMilli(stamp), s.TimeStep)
	}
	switch pair.Key[0] {
	case tableLog:
		entry, err := decode[entryRecord](pair.Value)
		if err != nil || rounded(entry.Time) == entry.Time {
			return task{}, err
		}
		return s.entryTask(pair.Key, entry, func(t *txn, place Place) { t.restampEntry(place, entry.Time, rounded(entry.Time)) }), nil
	case tableReply:
		reply, err := decode[replyRecord](pair.Value)
		if err != nil || rounded(reply.Time) == reply.Time {
			return task{}, err
		}
		return s.streamTask(pair.Key, func(t *txn, _ *stream) { t.restampReply(pair.Key, reply.Time, rounded(reply.Time)) }), nil
	}
	return task{lane: s.lanes[0], apply: func(t *txn) { t.delete(pair.Key) }}, nil
}

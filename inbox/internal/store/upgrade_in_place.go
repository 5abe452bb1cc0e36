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
		if err := kv.UnlessLasting(err); err != nil {
			return err
		}
		if later := untidyTables[slices.Index(untidyTables, from[0])+1:]; next == nil && len(later) > 0 {
			next = in(later[0])
		}
		if err := s.lane.change(ctx, operation{}, func(t *txn) {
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
		return stampOf(time.UnixMilli(stamp), s.inForce().TimeStep)
	}
	switch pair.Key[0] {
	case tableLog:
		entry, err := decode[entryRecord](pair.Value)
		if err != nil || rounded(entry.Time) == entry.Time {
			return task{}, err
		}
		return s.entryTask(pair.Key, entry, func(t *txn, place Place) { t.restampEntry(place, entry.Time, rounded(entry.Time)) }), nil
	case tableReply:
		return whenDue(s, func(r replyRecord) bool { return rounded(r.Time) != r.Time }, func(t *txn, _ *stream, k key, reply replyRecord) {
			reply.Time = rounded(reply.Time)
			t.save(k, &reply)
		})(pair)
	}
	return task{apply: func(t *txn) { t.delete(pair.Key) }}, nil
}

// beginUpgradeInPlace notes what is left to do for a store whose rows can stay. It shares a transaction with the new header.
func (t *txn) beginUpgradeInPlace(from uint8) {
	if from >= firstWithMarks { // whose streams have marks, and whose rows are tidy
		return
	}
	t.Upgrade = randomID()
	t.put(unbackedKey(), []byte{1})
	if from <= oldestInPlace {
		t.put(in(tableUnlisted), []byte{1})
	}
	t.put(in(tableUntidy), in(untidyTables[0]))
}

// ChangeIDs gives each held message whose ID is among the keys the ID beside that. It needs every database.
func (store *Store) ChangeIDs(ctx context.Context, ids map[MessageID]MessageID) error {
	return store.inAll(func(_ int, s *shard) error {
		return kv.UnlessLasting(s.each(ctx, in(tableLog), func(pair kv.Pair) (task, error) {
			found, err := decode[entryRecord](pair.Value)
			id := ids[found.ID]
			if err != nil || id == (MessageID{}) {
				return task{}, err
			}
			return s.entryTask(pair.Key, found, func(t *txn, _ Place) {
				if entry, _ := load[entryRecord](t, pair.Key); entry.ID == found.ID {
					entry.ID = id
					t.save(pair.Key, &entry)
				}
			}), nil
		}))
	})
}

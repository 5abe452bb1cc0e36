package store

import (
	"context"

	"lanternpost/internal/base/kv"
)

// A source may keep any number of replies at once. That is recorded at once, but the transaction erases only
// the first of them, and leaves a row from which the next sweep goes on.

const (
	// erasedAtOnce is more than a service posts in one call.
	erasedAtOnce = 8 * deleteStep
	// erasingWrites is the size from which a transaction leaves all such erasing to the sweep.
	erasingWrites = 32 * deleteStep
)

func unerasedKey(a alias) key { return in(tableUnerased).id(a) }

// keep notes that the source has stored the replies up to a number. That needs no mark, since its next hello says it again.
func (t *txn) keep(s *stream, kept uint64) {
	first := s.Kept + 1
	s.Kept = kept
	if rest := t.eraseKept(s, first, erasedAtOnce); rest != 0 && t.get(unerasedKey(s.alias)) == nil {
		t.save(unerasedKey(s.alias), &numberRecord{rest})
	}
	t.announce(noticeTaken, s, kept)
}

// eraseKept takes one step from a number, and returns where the next begins, or 0.
func (t *txn) eraseKept(s *stream, first, step uint64) (rest uint64) {
	for number := first; number <= min(s.Kept, max(s.Dismissed, s.Answers.LastToErase)) && s.Received.Bytes > 0; number++ {
		if number-first == step || len(t.writes) >= erasingWrites {
			return number
		}
		t.eraseIfDue(s, number)
	}
	return 0
}

// eraseAllKept returns once no stream has such a row.
func (s *shard) eraseAllKept(ctx context.Context) error {
	for {
		_, count, err := s.onePage(ctx, in(tableUnerased), in(tableUnerased).end(), deleteStep, s.erasingKept)
		if count == 0 || err != nil {
			return err
		}
	}
}

func (s *shard) erasingKept(pair kv.Pair) (task, error) {
	work := s.streamTask(pair.Key, func(t *txn, stream *stream) {
		if from, found := load[numberRecord](t, pair.Key); !found {
			return
		} else if rest := t.eraseKept(stream, from.Number, deleteStep); rest != 0 {
			t.save(pair.Key, &numberRecord{rest})
		} else {
			t.delete(pair.Key)
		}
	})
	work.size = deleteStep / 16 // most rows have little left, and erasingWrites bounds the others
	return work, nil
}

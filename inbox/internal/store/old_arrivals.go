package store

import (
	"context"
	"errors"

	"lanternpost/internal/base/kv"
)

// upgradeReplies fills in the arrivals, which a format before 4 lacks, unless that is done.
func (s *shard) upgradeReplies(ctx context.Context) error {
	if _, err := s.need(ctx, in(tableUnlisted)); errors.Is(err, ErrNotFound) || errors.Is(err, kv.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	for _, list := range []func(context.Context) error{s.listUnfetched, s.listDeleted} {
		if err := kv.UnlessLasting(list(ctx)); err != nil {
			return err
		}
	}
	return s.lane.change(ctx, operation{}, func(t *txn) { t.delete(in(tableUnlisted)) })
}

func (s *shard) listUnfetched(ctx context.Context) error {
	unfetched := func(r replyRecord) bool { return r.File && !r.taken(0, 0) }
	return s.each(ctx, in(tableReply), whenDue(s, unfetched, func(t *txn, stream *stream, k key, _ replyRecord) {
		t.noteArrival(stream, lastNumber(k), (*arrivals).lack)
	}))
}

func (s *shard) listDeleted(ctx context.Context) error {
	return s.each(ctx, in(tableStream), func(pair kv.Pair) (task, error) {
		record, err := decode[streamRecord](pair.Value)
		var steps []task
		for after := record.Kept; after < record.Replies.Count; after += deleteStep {
			last := min(after+deleteStep, record.Replies.Count)
			step := s.streamTask(pair.Key, func(t *txn, stream *stream) {
				for number := after + 1; number <= min(last, stream.Replies.Count); number++ {
					if _, held := t.reply(stream, number); !held && t.lackUnlessKept(stream, number) && number <= stream.Dismissed {
						stream.doubt(number)
					}
				}
			})
			step.size = int(last - after)
			steps = append(steps, step)
		}
		if len(steps) == 0 {
			return task{}, err
		}
		return steps[0], s.lane.perform(ctx, steps[1:]) // most streams have one, which shares a commit
	})
}

// lackUnlessKept notes a reply that an earlier release has deleted, and reports whether that is news.
// Of one that Kept has passed, nothing says which came first.
func (t *txn) lackUnlessKept(s *stream, number uint64) bool {
	known := t.arrivalsOf(s, number)
	news := number > s.Kept && !known.Fetched.has(number) && !known.Lacked.has(number)
	if news {
		t.noteArrival(s, number, (*arrivals).lack)
	}
	return news
}

// doubt notes that a deleted reply beyond Kept may have been a file, which formats 2 and 3 deleted without a trace once it
// was fetched and trimmed. A mark means that the stream has changed since, so the deletion need not be that release's.
func (s *stream) doubt(number uint64) {
	if number > s.Kept && s.newestMark().Count == 0 {
		s.Answers.Doubted = max(s.Answers.Doubted, number)
	}
}

// settleDoubts takes the last reply that a source has come to by its first hello since the upgrade. It has
// fetched none after that. Those that it had passed count as taken, as the release that sent them would have shown.
func (t *txn) settleDoubts(s *stream, passed uint64) {
	for number := s.Kept + 1; number <= min(passed, s.Answers.Doubted); number++ {
		if _, held := t.reply(s, number); !held {
			t.noteArrival(s, number, (*arrivals).fetched)
		}
	}
	s.Answers.Doubted = 0
}

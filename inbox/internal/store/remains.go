package store

import (
	"cmp"
	"context"
	"fmt"

	"lanternpost/internal/base/kv"
)

// A stream's remains are what recognises the retries of all that it has ever had. No deletion frees them, so they
// count against its quota and its loans. They go when the stream has expired, or is both banned and deleted.

const (
	// freeRemains count against no quota, so that a short conversation leaves room for a file of the quota's size.
	freeRemains = 32 << 10
	// From largeRemains on, they are worth making a ban final.
	largeRemains = 128 << 10
)

var errBanIsFinal = fmt.Errorf("%w: this ban cannot be lifted, since deleting the stream has freed all that would recognise its retries; its source can start another", ErrInvalid)

// sentRemains returns about how much a stream's own messages and files have left. Its record tells that, whichever release wrote it.
func (s *stream) sentRemains() int64 {
	texts := s.Messages.Count - s.Answers.Skipped
	listed, recent, recentFiles := texts-min(texts, s.Texts.Old), min(texts, s.Messages.Count-s.Messages.forgotten()), s.Files.Count-s.Files.forgotten()
	marks := min(s.Marks.Count, texts+s.LastFile.Number, marksKept) // the rest are for replies
	return int64(listed)*textCost + int64(recent)*messageTrail.itemCost() + int64(marks)*markCost +
		int64(recentFiles)*(rowCost+fileTrail.itemCost()) + int64(min(s.Files.forgotten(), s.LastFile.Number))*uploadCost
}

// replyRemains leaves out the last keys, which have a bound of their own.
func (t *txn) replyRemains(s *stream) int64 {
	if s.Keys.forgotten() == 0 {
		return 0
	}
	archived, _ := load[numberRecord](t, archiveKey(s, archivedKeyCount))
	return int64(archived.Number) * (archivedSize + 2*rowCost/archiveRow)
}

// remainsIn returns those that count against an account's quota.
func (t *txn) remainsIn(s *stream, a *account) int64 {
	if a == &s.Sent {
		return max(0, s.sentRemains()-freeRemains)
	}
	return max(0, t.replyRemains(s)-freeRemains)
}

// isFreed reports whether a stream's ban is final. The roster has it as ended, although its record stays until it expires.
func (t *txn) isFreed(s *stream) bool {
	if !s.Banned {
		return false
	}
	listed, _ := load[rosterRecord](t, rosterKey(s.id))
	return listed.Ended != 0
}

// beginFreeing makes the ban of a stream that is being deleted final, if its remains are large. It reports whether the ban is final.
// The seventh release would lift such a ban, and then hold the inbox for the marks that the stream lacks.
func (t *txn) beginFreeing(s *stream, past *streamPast) bool {
	banned := s.Banned && (past == nil || past.banned && s.newestEntry().Place <= past.place) // when the caller looked, and has sent nothing since
	if banned && t.allAreUpgraded() && s.sentRemains()+t.replyRemains(s) >= largeRemains {
		t.save(rosterKey(s.id), &rosterRecord{Ended: s.Expiry})
	}
	return t.isFreed(s)
}

// free drops all of a stream but its ban, which is final. While it holds messages, its recent remains stay for a sweep.
func (s *shard) free(ctx context.Context, a alias) error {
	if err := s.dropRemains(ctx, a, (*txn).isFreed); err != nil {
		return err
	}
	last := s.streamTask(streamKey(a), func(t *txn, stream *stream) {
		if t.isFreed(stream) && stream.Sent.Bytes+stream.Received.Bytes == 0 {
			t.dropRecent(stream)
			stream.streamRecord = streamRecord{Expiry: stream.Expiry, Banned: true}
		}
	})
	last.size = deleteStep
	return s.lane.perform(ctx, []task{last})
}

// freeRest goes on with a stream whose ban may be final, as a sweep has found its record.
func (s *shard) freeRest(ctx context.Context, k key, record *streamRecord) error {
	if !record.Banned || record.Sent.Bytes > 0 || record.Messages.Count+record.Files.Count+record.Replies.Count == 0 {
		return nil
	}
	listed, err := fetch[rosterRecord](ctx, s, rosterKey(s.names.Load().streamOf(k)))
	if listed.Ended == 0 {
		return unlessAbsent(err)
	}
	return s.free(ctx, alias(k[1:]))
}

// dropRemains deletes the replies and the archive of a stream that is over, in as many commits as it takes.
func (s *shard) dropRemains(ctx context.Context, a alias, over func(*txn, *stream) bool) error {
	whileOver := func(drop func(*txn, *stream, key)) func(kv.Pair) (task, error) {
		return func(pair kv.Pair) (task, error) {
			return s.streamTask(pair.Key, func(t *txn, stream *stream) {
				if over(t, stream) {
					drop(t, stream, pair.Key)
				}
			}), nil
		}
	}
	err := s.each(ctx, in(tableReply).id(a), whileOver(func(t *txn, stream *stream, k key) { t.withdraw(stream, lastNumber(k)) }))
	return cmp.Or(err, s.each(ctx, in(tableArchive).id(a), whileOver((*txn).unarchive)))
}

// dropRecent deletes what the record of a stream that holds nothing still leads to.
func (t *txn) dropRecent(s *stream) {
	s.ending, t.deleted = true, true
	t.deleteRemembered(claimKey(s.alias))
	t.messages(s).restart(0)
	t.remember(-textCost * int64(len(s.Texts.Newest)))
	t.forgetFiles(s)
	t.forgetReplies(s)
	t.forgetMarks(s)
}

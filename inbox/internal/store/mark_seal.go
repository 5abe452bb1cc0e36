package store

import (
	"cmp"
	"crypto/subtle"
	"slices"
	"time"

	"lanternpost/internal/message"
)

// A mark's random part is some random bytes and a seal, which only this inbox can make. So a sealed mark that its
// stream lacks proves that the store has gone back. A seal counts only in the era in which it was made, which ends
// when an operator gives later history up, and only for two seasons, long before which no stream is forgotten.

const (
	markSalt   = 3
	markSeason = 91 * 24 * time.Hour
	// A guess at a seal is right once in 2^39. Each connection's newest mark is checked, so that no flood hides it, and further ones at this rate.
	sealChecksPerSecond, sealChecksAtOnce = 20, 1000
)

func (t *txn) season() uint64 { return uint64(t.now.Unix() / int64(markSeason/time.Second)) }

// sealed returns a mark with its seal in place.
func (t *txn) sealed(s *stream, mark message.Mark, season uint64) message.Mark {
	seal := t.seals.sum(in(tableHold).id(t.Era).id(s.id).number(season).number(mark.Count), mark.Random[:markSalt])
	copy(mark.Random[markSalt:], seal[:])
	return mark
}

// provesGoingBack reports whether a batch shows a sealed mark that the stream lacks.
func (s *shard) provesGoingBack(t *txn, stream *stream, batch Batch) bool {
	lacking := slices.DeleteFunc(slices.Collect(batch.Shown.Without(oldMarkAlone).All()), func(mark message.Mark) bool {
		return stream.Marks.hasDropped(mark) || t.hasMark(stream, mark)
	})
	slices.SortFunc(lacking, func(a, b message.Mark) int { return cmp.Compare(b.Count, a.Count) })
	for i, mark := range lacking {
		if i > 0 && !s.sealChecks.Allow() {
			break
		}
		for _, season := range []uint64{t.season(), t.season() - 1} {
			if sealed := t.sealed(stream, mark, season); subtle.ConstantTimeCompare(sealed.Random[:], mark.Random[:]) == 1 {
				return true
			}
		}
	}
	return false
}

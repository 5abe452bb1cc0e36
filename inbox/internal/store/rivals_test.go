package store

import (
	"errors"
	"slices"
	"testing"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

func TestOfTwoMovingUploadsThatNoLongerBothFitOneFinishes(t *testing.T) {
	for _, sizes := range [][2]int{{8, 8}, {8, 9}, {9, 8}} {
		for limit, limits := range withRoomFor(16) {
			db, s := newMemory(), newSource(1)
			p, uploads := start(t, db, limits), [][]Batch{s.chunks(1, sizes[0]), s.chunks(2, sizes[1])}
			p.want("the two starts", p.offer(uploads[0][0], uploads[1][0]), 0)
			p.want("a message that takes their room", p.offer(s.pieces(13)...), 0)
			var next [2]int
			var refusals [2]message.Code
			for range 40 { // with no time between, so neither has paused
				for i, upload := range uploads {
					if next[i] == len(upload) {
						continue
					} else if refusals[i] = p.offer(upload[next[i]]); refusals[i] == 0 {
						next[i]++
					} else if refusals[i] == message.ErrLost {
						next[i] = 0
					}
				}
			}
			if slices.Sort(refusals[:]); refusals != [2]message.Code{0, limit} {
				t.Errorf("uploads of %v chunks ended with %v", sizes, refusals)
			}
			testkit.Must(0, p.DeleteStream(t.Context(), s.id, false))
			p.wantNothingHeld(db)
		}
	}
}

func TestABrokenCopyGivesItsRoomToTheRetry(t *testing.T) {
	limits := roomy
	limits.Capacity = 4 << 20
	c := startCopying(t, limits, 1<<20)
	killed := startOn(t, []kv.DB{c.first, c.shards[1].db}, limits)
	c.first.beforePiece.Store(new(func() error { return errors.Join(ErrClosed, killed.Close()) }))
	if got := killed.ReplyAll(t.Context(), []Draft{c.file})[0]; got.Err == nil {
		t.Fatal("the first attempt succeeded")
	}
	c.first.beforePiece.Store(nil)
	if got := c.ReplyAll(t.Context(), []Draft{c.file})[0]; !errors.Is(got.Err, message.ErrBusy) {
		t.Errorf("while the copy could still be moving, got %v", got)
	}
	c.passed.Add(int64(MaxAttemptPause))
	if got := c.ReplyAll(t.Context(), []Draft{c.file})[0]; got.Err != nil || got.Ref.Number != 1 {
		t.Errorf("the retry gave %v", got)
	}
}

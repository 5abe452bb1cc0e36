package inbox

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/message"
	"lanternpost/internal/message/sourceside"
)

func TestWaitingCountsAllRepliesAfterALoss(t *testing.T) {
	t.Parallel()
	for count, size := range map[int]int{2 * beyondMemory: 1, 8: message.MaxSize / 2} {
		r := newRestorable(t)
		state := r.asker()
		postRepeat := func() { must(r.ReplyAll(r.ctx, []Outgoing{{Stream: state.ID(), Body: []byte("repeat"), Key: "k"}})) }
		r.backUp()
		postRepeat()
		source := r.resume(state)
		r.takeAll(source)
		r.restore()
		r.postMany(state.ID(), count-1, strings.Repeat("n", size))
		postRepeat()
		r.postMany(state.ID(), 1, "last")
		source, _ = r.comeBack(stored(source))
		check(source.Close())

		var fetched atomic.Int64
		source = r.resumeVia(stored(source), r.via(func(p []byte) error { fetched.Add(int64(len(p))); return nil }, nil))
		if waiting := must(source.Waiting(r.ctx)); waiting != uint64(count) || fetched.Load() > 2*message.WindowBytes {
			t.Fatalf("%d of %d are waiting, which took %d bytes to say", waiting, count, fetched.Load())
		}
		var last sourceside.Reply
		for range count {
			last = must(source.Receive(r.ctx))
		}
		if left, err := source.Waiting(r.ctx); string(last.Body) != "last" || left != 0 || errors.Join(err, source.Close()) != nil {
			t.Errorf("the last is %.9q, and %d are left: %v", last.Body, left, err)
		}
	}
}

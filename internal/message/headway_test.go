package message

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHeadwaySaysWhatMustComeNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := (&script{keepAlive: time.Second, answer: func(circuit int, position Position) []Frame {
			time.Sleep(10 * time.Second)
			return append(receipt(circuit, position), Frame{Kind: KindWelcome, Fields: Welcome{Replies: 1}, Payload: names})
		}}).open(t)
		expect := func(after time.Duration, need Need, steps uint64) {
			t.Helper()
			time.Sleep(after)
			if got := stream.Headway(); got.Need != need || got.Steps != steps {
				t.Errorf("got %+v", got)
			}
		}
		expect(roundTrip, NeedsWelcome, 0)
		expect(time.Minute, NeedsNothing, 0)
		_, _ = stream.Send(t.Context(), nil)
		expect(5*time.Second, NeedsReceipt, 0)
		expect(7*time.Second, NeedsReply, 1)
	})
}

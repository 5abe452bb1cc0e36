package sourceside

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
)

func TestHeadwaySaysWhatMustComeNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := (&script{keepAlive: time.Second, answer: func(circuit int, position message.Position) []message.Frame {
			time.Sleep(10 * time.Second)
			return append(receipt(circuit, position), message.Frame{Kind: message.KindWelcome, Fields: message.Welcome{Replies: 1}})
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

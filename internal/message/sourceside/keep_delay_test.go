package sourceside

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
)

func TestWordOfAKeptReplyRidesWithABusyStreamsNextMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := &script{answer: func(_ int, position message.Position) []message.Frame {
			return append(receipt(0, position), reply(position.Number))
		}}
		stream := inbox.open(t)
		converse := func(turns int) {
			for range turns {
				send(t, stream)
				got, err := stream.Receive(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				stream.Keep(got.Number)
			}
		}
		wantKept := func(when string, after time.Duration, want uint64) {
			t.Helper()
			time.Sleep(after)
			inbox.mu.Lock()
			defer inbox.mu.Unlock()
			if inbox.kept != want {
				t.Errorf("%s, the inbox has heard of %d kept replies, and not %d", when, inbox.kept, want)
			}
		}
		converse(rideBurst)
		wantKept("after a burst", roundTrip, rideBurst)
		converse(10)
		wantKept("while a message may follow", 2*roundTrip, rideBurst+9)
		wantKept("once none has", longestRideWait, rideBurst+10)
		time.Sleep(time.Minute)
		converse(1)
		wantKept("after a pause", roundTrip, rideBurst+11)
	})
}

package sourceside

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/message"
)

func TestAProofOfWorkDoesNotTellHowFastTheDeviceIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		challenge := message.Challenge{Bits: 12}
		stream := &channel{ctx: t.Context(), state: NewState(message.Address{}, time.Now()), challenge: &challenge}
		stream.meetChallenge()
		first := stream.state.Work
		if first < 1<<24 || !challenge.Met(stream.state.ID(), first) {
			t.Errorf("the nonce %d counts the tries, or is no answer", first)
		}
		// Hashing takes no simulated time, so this is the fastest device that there can be.
		stream.challenge = &message.Challenge{Seed: [16]byte{1}, Bits: 12}
		start := time.Now()
		stream.meetChallenge()
		if took, want := time.Since(start), time.Duration(stream.state.Work-first)*time.Second/workRate; took != want {
			t.Errorf("the answer took %v, and a slow phone's %v", took, want)
		}
	})
}

//go:build knownbugs

package message

import (
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/testkit"
)

// The first circuit's term is about to end, and it carries just enough to count as progress. Any other would be quick.
func TestKnownBugATrickleKeepsAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := &line{perByte: func(circuit int) time.Duration {
			if circuit == 1 {
				return 2 * time.Millisecond
			}
			return 0
		}}
		stream := path.open(t, &script{answer: receipt})
		timeToSave(t, stream)
		time.Sleep(12*time.Minute - time.Second)
		began := time.Now()
		testkit.Must(stream.Send(t.Context(), make([]byte, MaxSize)))
		if testkit.Must(0, stream.Flush(t.Context())); time.Since(began) > 12*time.Minute {
			t.Errorf("the exit kept the stream for %v after its term", time.Since(began).Round(time.Minute))
		}
	})
}

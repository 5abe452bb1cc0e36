package page

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAJobThatHasWorkedForLongIsSoonTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, length := newJob("replies"), make(chan time.Duration)
		j.wake()
		go j.run(t.Context(), func(context.Context) error { time.Sleep(<-length); return io.EOF }, func(string, error) {})
		pauseAfter := func(work time.Duration) time.Duration {
			length <- work
			ended := time.Now().Add(work)
			length <- 0
			return time.Since(ended)
		}
		for range 10 {
			length <- 0
		}
		if failing, working := pauseAfter(time.Second), pauseAfter(time.Hour); failing != longestPause || working != firstPause {
			t.Errorf("it waited %v after many failures, and %v after an hour's work", failing, working)
		}
	})
}

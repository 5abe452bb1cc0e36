package probe

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLimitFollowsMostProbesAndNotTheSlowFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var recent recentTimes
		for _, test := range []struct{ usual, want time.Duration }{
			{time.Second, 5 * time.Second}, {3 * time.Second, 15 * time.Second}, {time.Minute, longestWait}, {time.Second, 5 * time.Second},
		} {
			for range 50 {
				for _, took := range []time.Duration{test.usual, test.usual, time.Hour} {
					recent.note(time.Now().Add(-took))
				}
			}
			if got := recent.limit(); got != test.want {
				t.Errorf("where most take %v, the limit is %v", test.usual, got)
			}
		}
	})
}

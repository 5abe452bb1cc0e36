package pause

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBeatsFallTogetherWheneverTheyBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 200 * time.Millisecond
		for range 100 {
			time.Sleep(7 * time.Millisecond)
			if wait := ToBeat(period); wait < period/2 || wait > 3*period/2 || time.Now().Add(wait).UnixNano()%int64(period) != 0 {
				t.Fatalf("at %v it waits for %v", time.Now(), wait)
			}
		}
	})
}

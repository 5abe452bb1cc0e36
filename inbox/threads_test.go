package inbox

import (
	"testing"
	"time"
)

func TestOneThreadIsEnoughOnlyIfItKeepsUp(t *testing.T) {
	now, used := time.Now(), time.Duration(0)
	load := threadLoad{at: now}
	for i, step := range []struct {
		length time.Duration
		cores  float64
		waited time.Duration
		light  bool
	}{
		{time.Second, 0, 0, false}, // the system does not say
		{time.Second, 0.7, longestTurn, true},
		{time.Second, 0.9, 0, false},
		{time.Second, 0.3, 0, true},
		{time.Second, 0.3, 2 * longestTurn, false},
		{crowdedFor, 0.3, 0, false},
		{time.Second, 0.3, 0, true},
	} {
		now, used = now.Add(step.length), used+time.Duration(step.cores*float64(step.length))
		if got := load.light(now, used, 0, step.waited); got != step.light {
			t.Errorf("step %d: light is %v", i, got)
		}
	}
}

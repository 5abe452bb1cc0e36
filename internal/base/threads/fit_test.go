package threads

import (
	"testing"
	"time"
)

func TestFittedThreadsComeAtOnceAndGoSlowly(t *testing.T) {
	const period = 200 * time.Millisecond
	now, used, threads := time.Now(), time.Second, 32
	var f fit
	for i, step := range []struct {
		cores   float64
		lasts   time.Duration
		threads int
	}{
		{0.1, fitPatience - period, 32},
		{0.1, 2 * period, leastFitted},
		{8, period, 16},
		{6.5, time.Minute, 16}, // too few are needless
		{1, fitPatience / 2, 16}, {5, period, 16}, {1, fitPatience / 2, 10},
	} {
		for range step.lasts / period {
			now, used = now.Add(period), used+time.Duration(step.cores*float64(period))
			threads = f.next(now, used, threads)
		}
		if threads != step.threads {
			t.Errorf("after step %d it has %d threads, want %d", i, threads, step.threads)
		}
	}
	for range 100 {
		if now = now.Add(period); f.next(now, 0, 32) != 32 {
			t.Fatal("it gave up threads, though its CPU time is unknown")
		}
	}
}

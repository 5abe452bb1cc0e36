package authority

import (
	"context"
	"time"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
)

// watchLag times this process's own sleeps. stop gives the share of the time that it
// was kept waiting for a CPU.
func watchLag() (stop func() float64) {
	const nap, slack = 2 * time.Millisecond, 2 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	began, result := time.Now(), make(chan time.Duration)
	go func() {
		var lag time.Duration
		for last := began; ctx.Err() == nil; last = time.Now() {
			time.Sleep(nap)
			lag += max(0, time.Since(last)-nap-slack)
		}
		result <- lag
	}()
	return func() float64 {
		cancel()
		return float64(<-result) / float64(time.Since(began))
	}
}

// allowance adapts probing to an authority that is short of CPU, which would
// otherwise read every relay low, and so shrink the whole network's weights.
type allowance struct {
	setting, bandwidth int64
	last               map[keys.ID]int64
}

const (
	// Up to this share of lag, readings stay within a fifth of the truth.
	maxLag = 0.15
	// The bandwidth falls no lower than its setting over this.
	maxSlowdown = 16
)

// judge takes a batch's rates and the lag during it. After too much lag it lowers the
// bandwidth, and lets each rate fall by only a twentieth, which still tells in the end.
func (a *allowance) judge(batch []weights.Candidate, rates []int64, lag float64) (lagged bool) {
	if len(a.last) > maxRegistered {
		clear(a.last)
	}
	lagged = lag > maxLag
	var total int64
	for i, relay := range batch {
		total += rates[i]
		if lagged {
			rates[i] = max(rates[i], a.last[relay.ID]/20*19)
		}
		a.last[relay.ID] = rates[i]
	}
	if lagged {
		a.bandwidth = max(min(a.bandwidth, total)*3/4, a.bandwidth/4, a.setting/maxSlowdown)
	} else {
		a.bandwidth = min(a.bandwidth+a.bandwidth/3, a.setting)
	}
	return lagged
}

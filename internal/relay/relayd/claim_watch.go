package relayd

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/threads"
	"lanternpost/internal/relay"
)

const (
	looksPerEpoch = 100
	// A look lasts lookLength, and finds the relay full if most of its glances do.
	lookLength, glances = time.Second, 4
	// A controller that is only feeling its way closes less of the line than this.
	notableShed = 0.15
)

// watchClaim keeps d.carries up to date. It looks at random times, so that a flood in short bursts is mostly missed.
func (d *daemon) watchClaim(ctx context.Context) {
	var c claim
	for gap := lookLength; pause(ctx, gap/2+rand.N(gap+1)); {
		changed := d.tracker.Changed()
		d.mu.Lock()
		service := d.service
		d.mu.Unlock()
		doc := d.tracker.Current()
		if service == nil || doc == nil {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		gap = max(doc.Length/looksPerEpoch-lookLength, 0)
		var published int64
		if self := doc.Lookup(d.identity.ID()); self != nil {
			published = 1000 * int64(self.CapacityKbit)
		}
		c.note(takeLook(ctx, service.relay.Stats), published)
		if d.carries.Swap(c.rate) != c.rate {
			d.announceClaim(c.rate)
		}
	}
}

func (d *daemon) announceClaim(rate int64) {
	if rate > 0 {
		d.log.Warn(claimProblem(rate))
	} else {
		d.log.Info("it no longer claims less than the authorities measure")
	}
	select {
	case d.claimChanged <- struct{}{}:
	default:
	}
}

func claimProblem(rate int64) string {
	return fmt.Sprintf("its line or its CPU carries less than it did, so it claims only %v for now; "+
		"look for a throttled line, or for other programs that use either", config.Rate(rate))
}

func takeLook(ctx context.Context, stats func() relay.Stats) look {
	first, began, cpu := stats(), time.Now(), threads.CPUTime()
	last, full, short := first, 0, 0
	for range glances {
		if !pause(ctx, lookLength/glances) {
			return look{}
		}
		if last = stats(); last.BulkShed > notableShed {
			full++
		}
		if last.ShortOfCPU {
			short++
		}
	}
	seconds := time.Since(began).Seconds()
	return look{
		carried: 8 * float64(max(last.BytesIn-first.BytesIn, last.BytesOut-first.BytesOut)) / seconds,
		cores:   (threads.CPUTime() - cpu).Seconds() / seconds,
		full:    2*full > glances, shortOfCPU: short > 0,
	}
}

// pause reports whether ctx has outlasted the wait.
func pause(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

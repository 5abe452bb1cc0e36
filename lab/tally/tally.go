// Package tally counts delays, cheaply enough for every packet.
package tally

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// Tally counts delays by powers of two.
type Tally struct {
	Sum time.Duration
	// Under[i] counts the delays from half of 2^i ms to under 2^i ms. The last counts all longer ones too.
	Under [14]int64
}

// Merge adds other's counts.
func (t *Tally) Merge(other Tally) {
	t.Sum += other.Sum
	for i, count := range other.Under {
		t.Under[i] += count
	}
}

// Delays sums up a Tally, in milliseconds. P50 and P99 are the powers of two that they are under.
type Delays struct {
	Count int64   `json:"count"`
	Mean  float64 `json:"mean_ms"`
	P50   int     `json:"p50_under_ms"`
	P99   int     `json:"p99_under_ms"`
}

// Delays summarises the tally.
func (t Tally) Delays() (d Delays) {
	for _, count := range t.Under {
		d.Count += count
	}
	d.Mean = float64(t.Sum) / float64(time.Millisecond) / float64(max(d.Count, 1))
	var below int64
	for i, count := range t.Under {
		if 2*below < d.Count {
			d.P50 = 1 << i
		}
		if 100*below < 99*d.Count {
			d.P99 = 1 << i
		}
		below += count
	}
	return d
}

// Meter gathers a Tally from any number of goroutines. Its zero value is ready.
type Meter struct {
	sum   atomic.Int64
	under [len(Tally{}.Under)]atomic.Int64
}

// Add counts one delay.
func (t *Meter) Add(delay time.Duration) {
	delay = max(delay, 0)
	t.sum.Add(int64(delay))
	t.under[min(bits.Len64(uint64(delay.Milliseconds())), len(t.under)-1)].Add(1)
}

// Take returns the counts since its last call.
func (t *Meter) Take() (taken Tally) {
	taken.Sum = time.Duration(t.sum.Swap(0))
	for i := range t.under {
		taken.Under[i] = t.under[i].Swap(0)
	}
	return taken
}

// Package stats computes the quantiles that reports are made of.
package stats

import (
	"math"
	"sync/atomic"
	"time"
)

// Quantile returns the nearest-rank q-quantile of sorted values, or 0 if there are none.
func Quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[Rank(q, len(sorted))-1]
}

// Rank is the 1-based position of the q-quantile among n values.
func Rank(q float64, n int) int {
	const rounding = 1e-9 // keeps a product such as 0.07*100 from rising to 8
	return max(1, int(math.Ceil(q*float64(n)-rounding)))
}

const bucketWidth = 50 * time.Microsecond

// Histogram counts durations up to 200 ms; longer ones count as 200 ms.
// It is safe for concurrent use.
type Histogram struct{ buckets [4000]atomic.Uint64 }

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	h.buckets[min(max(int(d/bucketWidth), 0), len(h.buckets)-1)].Add(1)
}

// Drain moves h's counts into total.
func (h *Histogram) Drain(total *Histogram) {
	for i := range h.buckets {
		total.buckets[i].Add(h.buckets[i].Swap(0))
	}
}

// Quantile returns an upper bound on the q-quantile, or 0 if nothing was counted.
func (h *Histogram) Quantile(q float64) time.Duration {
	n := 0
	for i := range h.buckets {
		n += int(h.buckets[i].Load())
	}
	left := Rank(q, n)
	for i := range h.buckets {
		if left -= int(h.buckets[i].Load()); left <= 0 {
			return time.Duration(i+1) * bucketWidth
		}
	}
	return 0
}

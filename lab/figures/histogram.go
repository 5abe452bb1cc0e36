package figures

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// Histogram counts positive values, each rounded up to three significant digits,
// so that any number of machines' counts can be added. It is keyed by the rounded
// value in thousandths.
type Histogram map[int64]int64

const endless = math.MaxInt64

// Add counts one value, which may be infinite.
func (h Histogram) Add(value float64) {
	if math.IsInf(value, 1) {
		h[endless]++
		return
	}
	key, step := int64(math.Ceil(max(value, 0)*1000)), int64(1)
	for key > 1000*step {
		step *= 10
	}
	h[(key+step-1)/step*step]++
}

// AddWait counts a wait in milliseconds, or Never.
func (h Histogram) AddWait(wait time.Duration) {
	if wait == Never {
		h.Add(math.Inf(1))
		return
	}
	h.Add(Millis(wait))
}

// Merge adds other's counts.
func (h Histogram) Merge(other Histogram) {
	for key, count := range other {
		h[key] += count
	}
}

// MarshalJSON writes pairs of a key's distance from the one before it and its count, which compress well.
func (h Histogram) MarshalJSON() ([]byte, error) {
	pairs, before := make([][2]int64, 0, len(h)), int64(0)
	for _, key := range slices.Sorted(maps.Keys(h)) {
		pairs, before = append(pairs, [2]int64{key - before, h[key]}), key
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(text []byte) error {
	var pairs [][2]int64
	err := json.Unmarshal(text, &pairs)
	*h = make(Histogram, len(pairs))
	var key int64
	for _, pair := range pairs {
		key += pair[0]
		(*h)[key] = pair[1]
	}
	return err
}

func (h Histogram) countAbove(key int64) (count int) {
	for k, n := range h {
		if k > key {
			count += int(n)
		}
	}
	return count
}

// Quantile returns the nearest-rank q-quantile, or 0 if nothing was counted.
func (h Histogram) Quantile(q float64) float64 {
	left := int64(rank(q, h.countAbove(-1)))
	for _, key := range slices.Sorted(maps.Keys(h)) {
		left -= h[key]
		if left > 0 {
			continue
		}
		if key == endless {
			return math.Inf(1)
		}
		return float64(key) / 1000
	}
	return 0
}

// Waits summarises a histogram of waits.
func (h Histogram) Waits() Waits {
	const secondKey = 1000 * 1000
	return summary(h.countAbove(-1), h.countAbove(secondKey), int(h[endless]), h.Quantile)
}

// Meter gathers a Histogram of waits from any number of goroutines. Its zero value is ready.
type Meter struct {
	mu     sync.Mutex
	counts Histogram
}

// Add counts one wait.
func (m *Meter) Add(wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.counts == nil {
		m.counts = Histogram{}
	}
	m.counts.AddWait(max(wait, 0))
}

// Take returns the counts since its last call.
func (m *Meter) Take() (counts Histogram) {
	m.mu.Lock()
	defer m.mu.Unlock()
	counts, m.counts = m.counts, nil
	return counts
}

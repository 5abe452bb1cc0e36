package figures

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"
)

// Never is the wait of a message that was not answered.
const Never = time.Duration(-1)

// Wait is a time in milliseconds. An endless one is "never" in text and null in JSON.
type Wait float64

func (w Wait) String() string {
	if math.IsInf(float64(w), 1) {
		return "never"
	}
	return fmt.Sprintf("%.0f", float64(w))
}

// MarshalJSON implements json.Marshaler.
func (w Wait) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(w), 1) {
		return []byte("null"), nil
	}
	return fmt.Appendf(nil, "%.1f", float64(w)), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Wait) UnmarshalJSON(text []byte) error {
	ms := math.Inf(1) // which null leaves alone
	err := json.Unmarshal(text, &ms)
	*w = Wait(ms)
	return err
}

// Waits summarises a class of messages. Unanswered ones count in every figure.
type Waits struct {
	Count         int     `json:"count"`
	P50           Wait    `json:"p50_ms"`
	P90           Wait    `json:"p90_ms"`
	P99           Wait    `json:"p99_ms"`
	P999          Wait    `json:"p999_ms"`
	Max           Wait    `json:"max_ms"`
	OverOneSecond float64 `json:"share_over_1s"`
	Never         int     `json:"never_answered"`
}

// Summarise describes a list of waits exactly.
func Summarise(waits []time.Duration) Waits {
	var sorted []float64
	var slow, never int
	for _, wait := range waits {
		ms := Millis(wait)
		if wait == Never {
			ms = math.Inf(1)
			never++
		}
		if ms > 1000 {
			slow++
		}
		sorted = append(sorted, ms)
	}
	slices.Sort(sorted)
	return summary(len(waits), slow, never, func(q float64) float64 { return Quantile(sorted, q) })
}

func summary(count, slow, never int, quantile func(float64) float64) Waits {
	at := func(q float64) Wait { return Wait(quantile(q)) }
	return Waits{count, at(0.5), at(0.9), at(0.99), at(0.999), at(1), Ratio(float64(slow), float64(count)), never}
}

// Goodput is in Mbit/s of payload.
type Goodput struct {
	// Total counts every message answered by the time of the last send.
	Total float64 `json:"total_mbit"`
	// An attachment's goodput is its size over its wait, or 0 if unanswered.
	AttachmentP10 float64 `json:"attachment_p10_mbit"`
	AttachmentP50 float64 `json:"attachment_p50_mbit"`
}

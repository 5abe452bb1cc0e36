package survey

import (
	"slices"
	"time"
)

// An hour of the day is a line's low one if its last lowDays readings were all under lowPart of the usual.
// With 20% noise, chance does that to about one hour in ten thousand.
const lowDays, lowPart = 3, 0.72

// hours remembers a relay's readings by the hour of the day. A noisy line that shrinks each evening
// has recovered before its window shows a change, and makes no claim unless it is full. See journal/dips.md.
type hours struct {
	kbit [24][lowDays]float32 // newest first, and 0 until there is one
	last int64                // the hour of the newest, since 1970
}

func hourOf(t time.Time) int64 { return max(0, t.Unix()/3600) }

// add keeps the first reading of each hour.
func (h *hours) add(at time.Time, kbit float64) {
	if hour := hourOf(at); hour > h.last {
		days := &h.kbit[hour%24]
		copy(days[1:], days[:])
		days[0], h.last = float32(kbit), hour
	}
}

// lower returns what the line has read at this time of day if that is one of its low hours, and otherwise its estimate.
func (h *hours) lower(estimate float64, at time.Time) float64 {
	days := slices.Sorted(slices.Values(h.kbit[hourOf(at)%24][:]))
	if days[0] == 0 || float64(days[lowDays/2]) >= estimate {
		return estimate
	}
	var all []float32
	for hour := range h.kbit {
		all = append(all, h.kbit[hour][:]...)
	}
	all = slices.DeleteFunc(all, func(kbit float32) bool { return kbit == 0 })
	if slices.Sort(all); days[lowDays-1] >= lowPart*all[len(all)/2] {
		return estimate
	}
	return float64(days[lowDays/2])
}

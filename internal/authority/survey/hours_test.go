package survey

import (
	"testing"
	"time"
)

// One low reading is no change of the link, so only the hour tells of the next.
func TestALineThatDipsEachEveningIsLoweredForThatHour(t *testing.T) {
	b := newBench(t).addHonest(100).nameFastest().found()
	id := b.candidates[claimant].ID
	line := *b.links[id]
	for epoch := range 6 * 24 {
		day, dips := epoch/24, epoch%24 == 18
		if *b.links[id] = line; dips && day < 4 {
			*b.links[id] /= 2
		}
		low := float64(b.run(1).doc.Lookup(id).CapacityKbit) < 0.6*line
		if want := dips && (day == 3 || day == 4); low != want {
			t.Errorf("in hour %d of day %d it has %d of %.0f kbit/s", epoch%24, day, b.doc.Lookup(id).CapacityKbit, line)
		}
	}
}

func TestManyDrillsInAnHourAreOneDay(t *testing.T) {
	var h hours
	start := time.Unix(1_800_000_000, 0)
	for minute := range 4 * 60 {
		h.add(start.Add(time.Duration(minute)*time.Minute), 1000-500*count[float64](minute >= 3*60))
	}
	if kbit := h.lower(1000, start.Add(3*time.Hour)); kbit != 1000 {
		t.Errorf("after one low hour the vote is %.0f", kbit)
	}
}

package survey

import (
	"slices"
	"testing"
	"time"
)

func TestAuthoritiesSpreadTheirDrillsForANewcomer(t *testing.T) {
	var starts []time.Time
	for rank := range 4 {
		b := newBench(rank).addHonest(300)
		b.config.Interval, b.config.ProbeLength = 1e5*time.Hour, time.Second/2 // no other drill is due
		b.run(false, 3*time.Minute)
		b.run(true, 3*time.Minute)
		b.add(1, 500e6)
		b.tamper = func(d *Drill, _ []Count) { starts = append(starts, d.Start) }
		b.run(true, 40*time.Second)
	}
	slices.SortFunc(starts, time.Time.Compare)
	if len(starts) != 4 {
		t.Fatalf("%d drills", len(starts))
	}
	for i, start := range starts[1:] {
		if gap := start.Sub(starts[i]); gap < 4*time.Second {
			t.Errorf("two drills were %v apart", gap)
		}
	}
}

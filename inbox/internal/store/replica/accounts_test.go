package replica

import (
	"slices"
	"testing"
	"time"
)

func TestTheOddClockIsBlamed(t *testing.T) {
	now := time.Unix(1.8e9, 0)
	for _, wrongBy := range []time.Duration{8 * time.Hour, -8 * time.Hour} {
		got := accountsOf([]survey{{Report: Report{Place: "a"}, Clock: now.Add(wrongBy)}, {}, {Report: Report{Place: "c"}, Clock: now}, {Report: Report{Place: "d"}, Clock: now.Add(time.Second)}}, time.Second)
		if off := got[0].Ahead - wrongBy; off.Abs() > 2*time.Second || !slices.Equal(got[1:], []Account{{2, "c", 0}, {3, "d", 0}}) {
			t.Errorf("with one that is wrong by %v: %v", wrongBy, got)
		}
	}
}

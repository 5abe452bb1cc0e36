package survey

import (
	"slices"
	"testing"
)

func TestOneSpoiltReadingIsNoChangeOfTheLinkButTwoAre(t *testing.T) {
	levelAfter := func(readings ...float64) float64 {
		w := slices.Repeat(window{1000}, 10)
		for _, kbit := range readings {
			w.add(kbit)
		}
		return w.level()
	}
	for _, readings := range [][]float64{{10}, {10, 1000}, {10, 1000, 1000}} {
		if level := levelAfter(readings...); level < 900 {
			t.Errorf("after %v the level is %.0f", readings, level)
		}
	}
	if level := levelAfter(300, 300); level != 300 {
		t.Errorf("after a fall to 300 the level is %.0f", level)
	}
}

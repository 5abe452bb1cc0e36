package tally

import (
	"testing"
	"time"
)

func TestATallyGivesThePowersOfTwoThatDelaysAreUnder(t *testing.T) {
	var meter Meter
	for range 98 {
		meter.Add(3 * time.Millisecond)
	}
	meter.Add(106 * time.Millisecond)
	meter.Add(599600 * time.Millisecond)
	if got, want := meter.Take().Delays(), (Delays{Count: 100, Mean: 6000, P50: 4, P99: 128}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if again := meter.Take().Delays(); again != (Delays{}) {
		t.Errorf("taken twice: %+v", again)
	}
}

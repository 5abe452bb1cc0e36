package inbox

import (
	"runtime"
	"testing"
	"time"
)

func TestALargerCrowdIsGivenLongerToComeBack(t *testing.T) {
	s, now := newSeats(1<<20), time.Now()
	for seconds := range 3 {
		if got, want := s.refillTime(), time.Duration(seconds)*time.Second; got != want {
			t.Errorf("the streams are given %v, want %v", got, want)
		}
		for range 500 * runtime.NumCPU() {
			place := new(seat)
			s.take(place, now)
			s.active(place, now)
		}
	}
}

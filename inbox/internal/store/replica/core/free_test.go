package core

import (
	"testing"
	"time"
)

func TestOnlyALastingFailureToMeasureTheDiskHaltsAReplica(t *testing.T) {
	t.Parallel()
	inCalm(t, func(s *sim, _, a, _ *machine) {
		a.replica.state.State.(*memory).failedMeasures = maxFailedMeasures - 1
		s.pass(time.Minute)
		if s.failure != nil { // as after any halt
			return
		}
		a.replica.state.State.(*memory).failedMeasures = maxFailedMeasures
		s.pass(time.Minute)
		s.failure = nil
		s.expect(a.replica.halted != nil, "a lasting failure goes untold")
	})
}

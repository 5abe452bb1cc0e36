package report

import (
	"testing"
	"time"

	"lanternpost/lab/figures"
)

func TestTheHighestLoadCarriedStopsAtTheFirstStairThatFails(t *testing.T) {
	phase := func(name string, p99 figures.Wait, bulk float64) Phase {
		return Phase{Name: name, Warm: figures.Waits{P99: p99}, Attachments: figures.Waits{Count: 9}, BulkAnswered: bulk}
	}
	steady := phase("steady", 600, 1)
	for want, runs := range map[string][][]Phase{
		"":        {{steady, phase("surge", 600, 1)}, {phase("steady", 1000, 1), phase("stair 1", 600, 1)}},
		"steady":  {{steady, phase("stair 1", 1200, 1), phase("stair 2", 600, 1)}, {steady, phase("stair 1", 600, 0.98)}},
		"stair 2": {{steady, phase("stair 1", 700, 1), phase("stair 2", 999, 0.99), phase("recovery", 600, 1)}},
		"stair 1": {{steady, phase("outage", 9000, 1), phase("recovery", 3000, 1), phase("recovered", 1100, 1), phase("stair 1", 700, 1)}},
	} {
		for _, phases := range runs {
			got := ""
			if most := mostCarried(phases); most != nil {
				got = most.Name
			}
			if got != want {
				t.Errorf("got %q, want %q, of %+v", got, want, phases)
			}
		}
	}
}

func TestCoarseWaitsRoundUpByLittleAndKeepTheGoalsExact(t *testing.T) {
	for wait := 100 * time.Millisecond; wait < time.Hour; wait += wait / 999 {
		if got := coarse(wait); got < wait || got > wait+wait/40 {
			t.Fatalf("%v became %v", wait, got)
		}
	}
	for _, wait := range []time.Duration{0, time.Second, 1500 * time.Millisecond, 2 * time.Second, figures.Never} {
		if got := coarse(wait); got != wait {
			t.Errorf("%v became %v", wait, got)
		}
	}
}

package report

import (
	"testing"

	"lanternpost/lab/procfs"
)

func TestTheSlowestHundredthIsSplitApartFromTheRest(t *testing.T) {
	s := newSpending()
	s.addStages(300, Stages{Count: 995, Distance: 995 * 240, Beyond: 995 * 60})
	s.addStages(2000, Stages{Count: 5, Distance: 5 * 400, Beyond: 5 * 1600, Asked: 5})
	if got := s.between(0.45, 0.55); !near(got.Distance, 240) || !near(got.Beyond, 60) || got.Asked != 0 {
		t.Errorf("typical: %+v", got)
	}
	if got := s.between(0.99, 1); !near(got.Count, 10) || !near(got.Distance, 320) || !near(got.Beyond, 830) || !near(got.Asked, 0.5) {
		t.Errorf("slowest: %+v", got)
	}
}

func TestTheWorstMachinesAreThoseWithTheMostSlowEndsForTheirWork(t *testing.T) {
	s, ticks := newSpending(), map[int]procfs.Ticks{7: {Busy: 90, Stolen: 50, Total: 100}}
	for machine := range 20 {
		s.addEnds(machine, [2]float64{100, 1})
	}
	s.addEnds(7, [2]float64{0, 20})
	if got := s.worst(ticks); got.Machines != 1 || !near(got.ShareOfEnds, 0.05) || !near(got.ShareOfSlow, 21.0/40) || !near(got.CPU.Stolen, 0.5) {
		t.Errorf("got %+v", got)
	}
}

func near(a, b float64) bool { return a-b < 1e-6 && b-a < 1e-6 }

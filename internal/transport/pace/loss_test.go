package pace

import (
	"math/rand/v2"
	"testing"
)

// lossyRounds feeds a filter rounds of random loss.
type lossyRounds struct {
	lossFilter
	random *rand.Rand
}

func newLossyRounds() *lossyRounds { return &lossyRounds{random: rand.New(rand.NewPCG(1, 1))} }

// alarms returns the share of rounds that the filter takes for congestion.
func (f *lossyRounds) alarms(rounds, packets int, loss float64, unfilled bool) (share float64) {
	for range rounds {
		lost := 0
		for range packets {
			if f.random.Float64() < loss {
				lost++
			}
		}
		if f.excess(packets, lost, false, unfilled) > 0 {
			share += 1 / float64(rounds)
		}
	}
	return share
}

func TestSteadyRandomLossSeldomPassesForCongestion(t *testing.T) {
	within(t, "on a new line", newLossyRounds().alarms(50, 100, 0.02, false), 0, 0.05)
	f := newLossyRounds()
	f.alarms(100, 200, 0, true)
	within(t, "on one that was clean", f.alarms(1000, 200, 0.002, false), 0, 0.005)
	within(t, "at 5%, in large rounds", f.alarms(1000, 200, 0.05, true), 0, 0.03)
}

func TestLossOnTopOfRandomLossIsCongestion(t *testing.T) {
	f := newLossyRounds()
	f.alarms(1000, 100, 0.2, true)
	within(t, "more than any line loses at random", f.alarms(100, 100, 0.2, false), 0.8, 1.01)
	f.alarms(100, 100, 0, true)
	within(t, "a little, once the line is clean again", f.alarms(100, 100, 0.04, false), 0.3, 1)
	f.alarms(1, 100, 0.8, true)
	within(t, "and after one burst", f.alarms(100, 100, 0.04, false), 0.3, 1)
}

func TestAFewPacketsShowOnlyALittleLoss(t *testing.T) {
	within(t, "the share", new(lossFilter).excess(4, 4, false, false), 0.05, 0.2)
}

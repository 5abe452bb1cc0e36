package pace

import (
	"testing"
	"time"

	"lanternpost/internal/base/clock"
)

// The one sender always has more, and uses half of the line.
func TestOnlyALineThatStaysFullIsOverbooked(t *testing.T) {
	const capacity = 1e6
	in, f, now := Intake{Overbooks: true}, new(Inflow), clock.Time(0)
	run := func(length time.Duration, sends bool) float64 {
		for end := now + length; now < end; now += IntakePeriod {
			if sends {
				in.Count(now, f, int(capacity/2*IntakePeriod.Seconds()), WholeCircuit, true)
			}
			in.Update(now, capacity)
		}
		return in.level * new(f.figures()).share(0) / capacity
	}
	within(t, "its share of the line at first", run(250*time.Millisecond, true), 1, 1.2)
	within(t, "its share after a while", run(2*time.Second, true), 1.4, 1.5)
	run(time.Second, false)
	within(t, "its share after a lull", run(250*time.Millisecond, true), 1, 1.2)
}

package replica

import (
	"testing"

	"lanternpost/inbox/internal/store/plan"
	"lanternpost/inbox/internal/store/replica/core"
)

func TestWhatIsKeptForAbsentPeersFitsItsMemory(t *testing.T) {
	for _, groups := range []int{1, 6, 16, 64} {
		for _, memory := range []int64{32 << 20, 128 << 20, 1 << 40} {
			chart := FirstChart(plan.Map{Machines: make([]plan.Machine, 3), Seats: plan.Place(3, groups)})
			_, l := Config{LogMemory: memory}.share(chart, 0)
			if int64(groups)*int64(l.Keep+l.Cut+64*l.Changes) > memory || l.Keep > core.DefaultLimits.Keep || min(l.Keep, l.Cut, l.Changes) <= 0 {
				t.Errorf("%d groups in %d MiB each have %+v", groups, memory>>20, l)
			}
		}
	}
}

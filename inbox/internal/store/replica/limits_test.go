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
			_, l := Config{LogMemory: memory, Files: emptyDisk()}.share(chart, 0)
			if int64(groups)*int64(l.Keep+l.Cut+64*l.Changes) > memory || l.Keep > core.DefaultLimits.Keep || min(l.Keep, l.Cut, l.Changes) <= 0 {
				t.Errorf("%d groups in %d MiB each have %+v", groups, memory>>20, l)
			}
		}
	}
}

func TestManyLogsAreCutLaterWhereMemoryAndDiskHaveRoom(t *testing.T) {
	chart := FirstChart(plan.Map{Machines: make([]plan.Machine, 3), Seats: plan.Place(3, 24)})
	for _, c := range []struct {
		memory, disk int64
		cut          int
	}{{1 << 30, 1 << 40, 12 << 20}, {1 << 30, 1 << 30, 4 << 20}, {24 << 20, 1 << 40, 256 << 10}} {
		files := emptyDisk()
		files.free.Store(c.disk)
		if _, l := (Config{LogMemory: c.memory, Files: files}).share(chart, 0); l.Cut > c.cut || l.Cut < c.cut*3/4 {
			t.Errorf("%+v has a cut of %d", c, l.Cut)
		}
	}
}

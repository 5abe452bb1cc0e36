package inbox

import (
	"testing"
	"time"
)

func TestGarbageIsReturnedOnceAfterEachBurst(t *testing.T) {
	var watch restWatch
	now, total := time.Now(), uint64(0)
	for i, step := range []struct {
		megabytes uint64
		returned  bool
	}{{1, false}, {500, false}, {50, false}, {1, true}, {1, false}, {20, false}, {1, false}, {100, false}, {0, true}} {
		now, total = now.Add(2*time.Second), total+step.megabytes<<20
		if got := watch.begins(now, total); got != step.returned {
			t.Errorf("step %d: %v", i, got)
		}
	}
}

// A collection costs as much as the live heap, so the work for each byte allocated is 100 over the percentage.
func TestABacklogDoesNotMakeCollectingDearer(t *testing.T) {
	const megabyte = 1 << 20
	after := func(perSecond, live uint64) (percent int) {
		var kept garbage
		now, total := time.Now(), uint64(0)
		for range 50 {
			now, total = now.Add(limitInterval), total+perSecond/uint64(time.Second/limitInterval)
			percent = kept.gcPercent(now, total, live)
		}
		return percent
	}
	for _, live := range []uint64{50 * megabyte, 200 * megabyte, 600 * megabyte} {
		if busy := after(300*megabyte, live); busy < 100 || uint64(busy)*live/100 > min(4*live, 640*megabyte+leastGarbage) {
			t.Errorf("busy with %d MiB: %d%%", live/megabyte, busy)
		}
		if busiest := after(2000*megabyte, live); busiest != 400 {
			t.Errorf("at its busiest with %d MiB: %d%%", live/megabyte, busiest)
		}
		if idle := after(megabyte, live); uint64(idle)*live/100 > live/garbagePart+leastGarbage {
			t.Errorf("idle with %d MiB: %d%%", live/megabyte, idle)
		}
	}
}

func TestTheDefaultHeapLimitLeavesRoomForGarbage(t *testing.T) {
	for _, connections := range []int{1000, 4000, 0} {
		c := must(Config{Dir: t.TempDir(), Connections: connections}.complete())
		live := int64(c.Connections)*connectionMemory + c.budget().transit
		if limit := c.heapLimit(); limit < 2*live {
			t.Errorf("%d connections: the limit is %d MiB, for %d that are live", c.Connections, limit>>20, live>>20)
		}
	}
}

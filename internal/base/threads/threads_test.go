package threads

import (
	"runtime"
	"testing"
	"time"
)

func TestAProcessGetsThreadsOnceItFillsACoreAndGivesThemUpSlowly(t *testing.T) {
	now, used := time.Now(), time.Second
	l := load{at: now, used: used}
	for i, step := range []struct {
		cores   float64
		periods int
		light   bool
	}{
		{0.3, calmPeriods - 1, false}, {0.7, 1, false}, {0.3, calmPeriods - 1, false}, // no calm is long enough
		{0.3, 1, true},
		{0.7, 100, true}, // one thread has time to spare, or a crowded machine gives it no more
		{0.9, 1, false},
		{0.7, 100, false},
		{0.5, calmPeriods, true},
	} {
		for range step.periods {
			now, used = now.Add(Period), used+time.Duration(step.cores*float64(Period))
			l.add(now, used)
		}
		if l.light != step.light {
			t.Errorf("after step %d, light is %v", i, l.light)
		}
	}
}

func TestAProcessKeepsItsThreadsWhereItsCPUTimeIsUnknown(t *testing.T) {
	var l load
	for now, i := time.Now(), 0; i < 2*calmPeriods; i++ {
		if l.add(now.Add(time.Duration(i)*Period), 0); l.light {
			t.Fatal("it gave them up")
		}
	}
}

func TestOnlyAProcessThatAllowsItLosesThreads(t *testing.T) {
	if CPUTime() == 0 {
		t.Skip("this system does not tell a process's CPU time")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	most = 0
	expect := func(threads int, isReduced bool) {
		t.Helper()
		if got := runtime.GOMAXPROCS(0); got != threads || Reduced() != isReduced {
			t.Errorf("%d threads, and Reduced is %v", got, Reduced())
		}
	}
	idle := func() {
		for hours := range calmPeriods {
			Follow(time.Now().Add(time.Duration(hours+1) * time.Hour))
		}
	}
	idle()
	expect(2, false)
	Allow(3)
	expect(3, false)
	idle()
	expect(1, true)
	Allow(3)
	expect(3, false)
}

package udp

import (
	"testing"
	"time"
)

func TestAReaderGetsThreadsAtOnceAndGivesThemUpSlowly(t *testing.T) {
	now := time.Now()
	l := load{since: now}
	for i, step := range []struct {
		busy    float64
		periods int
		light   bool
	}{
		{0.3, calmPeriods - 1, false}, {0.5, 1, false}, {0.3, calmPeriods - 1, false}, // no calm is long enough
		{0.3, 1, true},
		{0.7, 100, true}, // one thread still has time to spare
		{0.9, 1, false},
		{0.5, 100, false}, // and with help, the same load looks lighter
	} {
		for range step.periods * int(loadPeriod/time.Millisecond) {
			now = now.Add(time.Millisecond)
			l.add(now, time.Duration((1-step.busy)*float64(time.Millisecond)))
		}
		if l.light != step.light {
			t.Errorf("after step %d, light is %v", i, l.light)
		}
	}
}

package netem

import (
	"math"
	"testing"
	"time"
)

func TestBufferHoldsTheLargerOf100msAnd32KB(t *testing.T) {
	for mbit, want := range map[float64]int{1: 32, 80: 1000} {
		l := NewLine(mbit, 0)
		for range 2000 {
			l.Admit(0, 1000)
		}
		if c := l.TakeCounters(); math.Abs(float64(int(c.Packets)-want)) > 1 || c.Packets+c.BufferDrops != 2000 {
			t.Errorf("%g Mbit/s: %+v, want %d packets held", mbit, c, want)
		}
	}
}

func TestPacketsLeaveAtTheCap(t *testing.T) {
	l := NewLine(1, 0)
	for _, step := range []struct{ at, want time.Duration }{
		{0, 10 * time.Millisecond},
		{time.Millisecond, 20 * time.Millisecond}, // queued behind the first
		{time.Second, 1010 * time.Millisecond},    // idle time earns no burst
	} {
		if leaves, ok := l.Admit(step.at, 1250); !ok || leaves != step.want {
			t.Errorf("offered at %v: leaves at %v (%v), want %v", step.at, leaves, ok, step.want)
		}
	}
}

func TestRandomLoss(t *testing.T) {
	l := NewLine(1000, 2)
	for i := range 100_000 {
		l.Admit(time.Duration(i)*time.Millisecond, 100)
	}
	if lost := l.TakeCounters().RandomDrops; lost < 1700 || lost > 2300 {
		t.Errorf("lost %d of 100000, want about 2000", lost)
	}
}

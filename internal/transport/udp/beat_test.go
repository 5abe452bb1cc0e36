package udp

import (
	"testing"
	"time"
)

// settled returns a beat after many wake-ups, at each of which it waited so long for a CPU.
func settled(packetsASecond int, wait time.Duration) *beat {
	b := &beat{gap: calmNap}
	for range 1000 {
		b.waitedForCPU(wait)
		b.gathered(packetsASecond, time.Second)
	}
	b.woken(time.Second/time.Duration(packetsASecond), false)
	return b
}

func TestOnlyACrowdedMachineTradesDelayForWakeUps(t *testing.T) {
	const calm, crowded = 50 * time.Microsecond, 2 * time.Millisecond
	for name, test := range map[string]struct {
		packetsASecond int
		wait, nap      time.Duration
	}{
		"idle":             {20, calm, 0},
		"idle and crowded": {20, crowded, 0},
		"slow":             {300, calm, 0},
		"slow and crowded": {300, crowded, 10 * time.Millisecond},
		"busy":             {2000, calm, 3 * time.Millisecond},
		"busy and crowded": {2000, crowded, 10 * time.Millisecond},
		"fast":             {48_000, calm, time.Millisecond},
		"fast and crowded": {48_000, crowded, 2 * time.Millisecond},
	} {
		b := settled(test.packetsASecond, test.wait)
		if got := b.nap().Round(time.Millisecond); b.napping != (test.nap > 0) || b.napping && got != test.nap {
			t.Errorf("%s: napping is %v, for %v", name, b.napping, got)
		}
	}
}

func TestACrowdedReaderStopsNappingOnceItIsIdle(t *testing.T) {
	b := settled(2000, time.Second)
	for nap := 1; nap <= idleNaps; nap++ {
		if b.napped(false); b.napping != (nap < idleNaps) {
			t.Errorf("after %d naps in vain, napping is %v", nap, b.napping)
		}
	}
}

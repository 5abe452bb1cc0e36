package udp

import (
	"testing"
	"time"
)

// settled returns a beat after many wake-ups, on CPUs that are so busy.
func settled(packetsASecond int, cpuUse float64, streams bool) *beat {
	b := &beat{gap: CalmNap, cpuUse: cpuUse, streams: streams}
	for range 1000 {
		b.gathered(packetsASecond, time.Second)
	}
	b.woken(time.Second/time.Duration(packetsASecond), false)
	return b
}

func TestOnlyACrowdedMachineTradesDelayForWakeUps(t *testing.T) {
	const calm, crowded = 0.4, 0.95
	for name, test := range map[string]struct {
		packetsASecond int
		cpuUse         float64
		nap            time.Duration
	}{
		"idle":             {20, calm, 0},
		"idle and crowded": {20, crowded, 0},
		"slow":             {300, calm, 0},
		"slow and crowded": {300, crowded, LongestNap},
		"busy":             {2000, calm, napWithStreams},
		"busy and crowded": {2000, crowded, LongestNap},
		"fast":             {48_000, calm, time.Millisecond},
		"fast and crowded": {48_000, crowded, 3 * time.Millisecond},
	} {
		b := settled(test.packetsASecond, test.cpuUse, true)
		if got := b.nap().Round(time.Millisecond); b.napping != (test.nap > 0) || b.napping && got != test.nap {
			t.Errorf("%s: napping is %v, for %v", name, b.napping, got)
		}
	}
}

func TestOnlyASlowForwarderNapsLonger(t *testing.T) {
	for packetsASecond, nap := range map[int]time.Duration{300: CalmNap, 1500: CalmNap, 4000: napWithStreams, 48_000: shortestNap} {
		if b := settled(packetsASecond, 0.4, false); !b.napping || b.nap().Round(time.Millisecond) != nap {
			t.Errorf("at %d packets a second, napping is %v, for %v", packetsASecond, b.napping, b.nap())
		}
	}
}

func TestACrowdedReaderStopsNappingOnceItIsIdle(t *testing.T) {
	b := settled(2000, 1, true)
	for nap := 1; nap <= idleNaps; nap++ {
		if b.napped(false); b.napping != (nap < idleNaps) {
			t.Errorf("after %d naps in vain, napping is %v", nap, b.napping)
		}
	}
}

package netem

import (
	"testing"
	"time"
)

// offerEach sends a packet of 1,000 bytes each millisecond, and returns each one's delay, or -1.
func offerEach(c Conditions, packets int) (delays []time.Duration) {
	line := NewLine(1, 0)
	line.Seed(1)
	line.Change(func(old *Conditions) { *old = c })
	for i := range packets {
		at := time.Duration(i) * time.Millisecond
		leaves, ok := line.Admit(at, 1000)
		if !ok {
			leaves = at - 1
		}
		delays = append(delays, leaves-at)
	}
	return delays
}

func TestAPolicerPassesItsBurstAndItsRateWithoutDelay(t *testing.T) {
	passed := 0
	for _, delay := range offerEach(Conditions{Mbit: 1, Policer: 20_000}, 1000) {
		if delay > 0 {
			t.Fatalf("a packet waited %v", delay)
		} else if delay == 0 {
			passed++
		}
	}
	if passed < 143 || passed > 145 {
		t.Errorf("%d packets passed, want 20 and then 125 in the second", passed)
	}
}

func TestBurstyLossHasItsShareAndItsLength(t *testing.T) {
	const packets = 200_000
	lost, bursts, delays := 0, 0, offerEach(Conditions{Mbit: 100, LossPercent: 10, LossBurst: 50 * time.Millisecond}, packets)
	for i, delay := range delays {
		if delay < 0 {
			lost++
			if i == 0 || delays[i-1] >= 0 {
				bursts++
			}
		}
	}
	if lost < packets*8/100 || lost > packets*12/100 || lost/bursts < 40 || lost/bursts > 60 {
		t.Errorf("%d lost, in %d bursts", lost, bursts)
	}
}

func TestJitterKeepsOrderAndReorderingDoesNot(t *testing.T) {
	overtaken := func(delays []time.Duration) (n int, longest time.Duration) {
		for i := 1; i < len(delays); i++ {
			if delays[i]+time.Millisecond < delays[i-1] {
				n++
			}
			longest = max(longest, delays[i])
		}
		return n, longest
	}
	if n, longest := overtaken(offerEach(Conditions{Mbit: 100, Jitter: 30 * time.Millisecond}, 1000)); n > 0 || longest.Round(time.Millisecond) != 30*time.Millisecond {
		t.Errorf("with jitter %d were overtaken, and the longest delay was %v", n, longest)
	}
	if n, _ := overtaken(offerEach(Conditions{Mbit: 100, ReorderPercent: 5}, 1000)); n < 30 || n > 70 {
		t.Errorf("with reordering %d were overtaken", n)
	}
}

func TestAnMTUDropsOnlyLargerPackets(t *testing.T) {
	if fits, larger := offerEach(Conditions{Mbit: 1, MTU: 1000}, 1), offerEach(Conditions{Mbit: 1, MTU: 999}, 1); fits[0] < 0 || larger[0] >= 0 {
		t.Error(fits, larger)
	}
}

package machine

import (
	"math"
	"testing"
	"time"

	"lanternpost/lab/figures"
	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/node"
)

func TestLiveMomentsHoldRatesAndWaits(t *testing.T) {
	l, now := &live{}, time.Unix(1e9, 0)
	relay := scenario.Host{Name: "relay", Kind: scenario.Relay, Mbit: 8}
	for round := range 4 * maxMoments {
		length := sampleInterval >> (round % 2) // a change of epoch cuts a sample short
		now = now.Add(length)
		use := &node.Sample{Length: length}
		use.Usage.Up.Bytes = 250_000
		if length == sampleInterval {
			use.Usage.Up.Bytes *= 2
		}
		l.add(relay, use, now)
		l.add(relay, &node.Sample{Period: node.WarmingUp, Length: time.Hour}, now)
		for name, wait := range map[string]time.Duration{"near": 100 * time.Millisecond, "far": 300 * time.Millisecond} {
			waits := &node.Waits{Answered: figures.Histogram{}, Overdue: 2}
			waits.Answered.AddWait(wait)
			l.add(scenario.Host{Name: name, Kind: scenario.Client}, &node.Sample{Length: length, Waits: waits}, now)
		}
	}
	if len(l.moments) != maxMoments {
		t.Errorf("%d moments are kept", len(l.moments))
	}
	for i, m := range l.moments {
		if m.Waits.P50 != 100 || m.Waits.P99 != 300 || m.Overdue != 4 || m.Bands[0].Relays != 1 || math.Abs(m.Bands[0].Overall-0.25) > 1e-9 ||
			m.At != l.moments[0].At+time.Duration(i)*momentLength {
			t.Fatalf("moment %d is %+v", i, m)
		}
	}
}

package netem

import (
	"testing"
	"time"

	"lanternpost/lab/scenario"
)

func TestANarrowTrunkLimitsOnlyWhatCrossesIt(t *testing.T) {
	const inside, neighbour, outside = 0, 1, 2
	host := scenario.Host{Mbit: 1000}
	s := &scenario.Scenario{
		Hosts:  []scenario.Host{host, host, host},
		Trunks: []scenario.Trunk{{Name: "t", Host: inside, Buffer: time.Millisecond}, {Name: "t", Host: neighbour}},
	}
	const burst, trunkBuffer = 200, minBufferBytes / 1000
	for _, c := range []struct{ from, to, want int }{
		{inside, neighbour, burst}, {inside, outside, trunkBuffer}, {outside, neighbour, trunkBuffer},
	} {
		topology := NewTopology(s, 1)
		topology.Apply(scenario.Fault{Action: scenario.Narrow, Host: inside, Value: 1})
		arrived := 0
		for range burst {
			at, ok := time.Duration(0), true
			for _, hop := range topology.AppendRoute(nil, c.from, c.to) {
				if ok {
					at, ok = hop.Line.Admit(at, 1000)
				}
			}
			if ok {
				arrived++
			}
		}
		if arrived != c.want {
			t.Errorf("from %d to %d: %d packets of a burst arrived, want %d", c.from, c.to, arrived, c.want)
		}
	}
}

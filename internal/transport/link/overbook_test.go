package link

import (
	"testing"
	"time"
)

func TestANodeDoesNotOverbookAPolicer(t *testing.T) {
	for _, mbit := range []float64{2, 100} { // the node has 20
		simulate(t, func(t *testing.T, r *rig) {
			spokes := r.star(24, relayPolicy)
			r.to(r.server, (&bottleneck{mbit: mbit, buffer: 130 * ms, policer: true}).carry)
			for _, s := range spokes {
				r.flood(s.in, Bulk, 1)
			}
			r.pass(2 * time.Second)
			r.server.do(func() {
				if got := r.server.access.intakes[Bulk].Overbooks; got != (mbit > 20) {
					t.Errorf("behind a policer of %v Mbit/s, overbooking is %v", mbit, got)
				}
			})
		})
	}
}

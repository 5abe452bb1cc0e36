package link

import (
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

func TestTheResetsThatFollowALostOpenAreNotCalledMalformed(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		var lost atomic.Bool
		r.setFate(func(p memnet.Packet) []time.Duration {
			if p.Data[0] == typeOpen && !lost.Swap(true) {
				return nil
			}
			return []time.Duration{50 * ms}
		})
		r.dial()
		r.client.send(new(Queue), 0, 60, cell.MaxBody)
		r.pass(3 * time.Second)
		within(t, "the cells that arrived", float64(len(r.server.arrivals)), 60, 60)
		within(t, "the malformed packets", float64(r.client.counters().Malformed), 0, 0)
	})
}

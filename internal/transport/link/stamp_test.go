package link

import (
	"testing"
	"time"

	"lanternpost/lab/memnet"
)

// Stamps wrap round in 16 s, so a packet that a paused host has kept for 10 s looks 6 s early.
func TestAVeryLatePacketLeavesNoFalseQueue(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		r.connect()
		held := false
		r.setFate(func(p memnet.Packet) []time.Duration {
			if !held && p.To == r.server.socket.LocalAddr() {
				held = true
				return []time.Duration{10 * time.Second}
			}
			return onTime
		})
		for i := range 600 {
			r.client.send(nil, i, 1, 100)
			r.server.send(nil, i, 1, 100)
			r.pass(20 * time.Millisecond)
		}
		r.client.do(func() {
			within(t, "the queue in ms, 2 s after it", float64(r.client.link.Traffic().Queue.Milliseconds()), 0, 10)
		})
	})
}

package link

import (
	"testing"
	"time"

	"lanternpost/lab/memnet"
)

func TestOnlyAHeartbeatGoesWithoutLoneReports(t *testing.T) {
	const keepAlive, short, long = 25 * time.Second, 170, 590
	for name, c := range map[string]struct {
		silence     time.Duration
		ask, answer int
		lossy       bool
		packets     int
	}{
		"a heartbeat":             {keepAlive - time.Second, short, short, false, 2},
		"a long answer":           {keepAlive - time.Second, short, long, false, 3},
		"a longer message":        {keepAlive - time.Second, long, short, false, 4},
		"a text at another time":  {keepAlive - 3*time.Second, short, short, false, 4},
		"a heartbeat after a gap": {keepAlive - time.Second, short, short, true, 4},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, r *rig) {
				r.client.do(func() { r.client.keepAlive = keepAlive })
				r.connect()
				r.server.do(func() { r.server.link.Whole = true })
				if c.lossy {
					r.setFate(func(memnet.Packet) []time.Duration { return nil })
				}
				r.server.send(nil, 0, 1, short)
				r.setFate(func(memnet.Packet) []time.Duration { return onTime })
				r.pass(c.silence)
				all := func(memnet.Packet) bool { return true }
				before := len(r.packets(all))
				r.client.send(nil, 1, 1, c.ask)
				r.pass(500 * time.Millisecond)
				r.server.send(nil, 1, 1, c.answer)
				r.pass(5 * time.Second)
				if n := len(r.packets(all)) - before; n != c.packets || len(r.client.arrivals[1]) != 1 {
					t.Errorf("%d packets, and the answer came %d times", n, len(r.client.arrivals[1]))
				}
				r.checkCarries(10)
			})
		})
	}
}

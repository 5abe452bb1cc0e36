package link

import (
	"testing"
	"time"

	"lanternpost/internal/testkit"
)

func TestANewLinkDoesNotFloodASlowLineAfterAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		c, line := r.start(r.wire.NewAddr(), nil), &bottleneck{mbit: 0.016, buffer: 5 * time.Second}
		policy := Policy{Patience: 5 * time.Minute, Whole: true}
		upload := func() {
			r.from(c, line.carry)
			c.do(func() { c.link = testkit.Must(c.Dial(r.server.socket.LocalAddr(), serverKey.Public, policy)) })
			r.flood(way{c.link, c, r.server}, Bulk, 1)
		}
		upload()
		r.pass(30 * time.Second)
		r.from(c, lose)
		r.pass(policy.Patience + 10*time.Second)
		upload()
		_, dropped := r.measure(line, 5*time.Second)
		within(t, "the share that is dropped", dropped, 0, 0.3)
	})
}

func TestACrowdKeepsAShortBacklogInASlowTunnel(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, tunnel := r.star(1, userPolicy)[0], &bottleneck{mbit: 0.1, buffer: time.Hour}
		r.server.do(func() { s.out.SetTunnelled(true) })
		r.from(r.server, tunnel.carry)
		r.flood(s.out, Chat, 120)
		r.flood(s.out, Bulk, 120)
		r.pass(time.Minute)
		queue, _ := r.measure(tunnel, 2*time.Minute)
		within(t, "the queue", queue, 0, 3000)
	})
}

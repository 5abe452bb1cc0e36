package link

import (
	"testing"
	"time"
)

func TestANewPathDoesNotFloodALineThatWasJustFull(t *testing.T) {
	simulate(t, func(t *testing.T, r *rig) {
		s, line := r.star(1, userPolicy)[0], &bottleneck{mbit: 0.064, buffer: time.Minute}
		r.from(r.server, line.carry)
		r.flood(s.out, Bulk, 1)
		r.pass(time.Minute)
		r.server.do(s.out.PathChanged)
		queue, _ := r.measure(line, 10*time.Second)
		within(t, "the queue", queue, 0, 2000)
	})
}

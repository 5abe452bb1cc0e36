package link

import (
	"testing"
	"time"

	"lanternpost/internal/transport/cell"
	"lanternpost/lab/memnet"
)

func TestANodeDoesNotTakeItsOwnPauseForItsPeersSilence(t *testing.T) {
	for _, before := range []time.Duration{0, 10 * time.Millisecond, 300 * time.Millisecond} {
		simulate(t, func(t *testing.T, r *rig) {
			r.connect()
			r.checkCarries(1)
			r.setFate(func(memnet.Packet) []time.Duration { return nil })
			r.server.send(new(Queue), 0, 1, cell.MaxBody/10)
			for waits := before > 0; waits; r.pass(ms) { // bulk leaves at a shared wake-up
				r.server.do(func() { waits = r.server.link.repair.flight.Len() == 0 })
			}
			r.pass(before)
			r.server.do(func() { r.server.started = r.server.started.Add(-3 * time.Second) }) // which is all that a pause shows it
			const after = time.Second
			r.server.do(func() {})
			r.pass(after)
			var silence time.Duration
			r.server.do(func() { silence = r.server.link.Silence() })
			if before > 0 { // otherwise the cell leaves only after the pause
				r.server.do(func() {
					within(t, "the silence with the pause, in s", r.server.link.Unanswered().Seconds(), 3.9, 4.5)
				})
			}
			within(t, "the silence in s", silence.Seconds(), after.Seconds(), (before+after).Seconds()+0.5)
		})
	}
}

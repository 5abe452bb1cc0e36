package flow

import (
	"testing"
	"time"
)

// exitPath returns a path whose sender is an exit with much to send.
func exitPath(cellTime time.Duration) *path {
	p := newPath()
	p.to.Answers = false
	p.from.StartAtExit()
	p.cellTime, p.unwritten = cellTime, 100_000
	return p
}

// The line has 64 kbit/s. A backlog that outlasts the longest timeout would be sent again.
func TestAnExitsFirstWindowDoesNotSwampASlowLine(t *testing.T) {
	p := exitPath(180 * ms)
	for range 2 {
		for range 60 {
			p.run(time.Second)
			within(t, "the backlog in ms", int((p.freeAt - p.now).Milliseconds()), -1000, int(longestTimeout.Milliseconds()))
		}
		p.unwritten = 0
		p.run(time.Minute) // after which the window starts afresh
		p.unwritten = 100_000
	}
}

func TestAnExitsWindowSoonFillsAFastLine(t *testing.T) {
	within(t, "the cells sent in a second", exitPath(0).run(time.Second).count(fresh), 4*usualWindow, 100_000)
}

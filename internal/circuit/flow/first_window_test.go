package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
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

func TestAShortTransferNamesItsLongLegs(t *testing.T) {
	p := exitPath(0)
	for slot := range split.Legs {
		p.from.ForgetLeg(slot)
		p.from.Joined(p.now+time.Duration(slot)*40*ms, slot)
	}
	route := p.from.route(p.now, true, false)
	for slot := range split.Legs {
		within(t, "a detour in ms", int(route.Detour(slot)/ms), 40*slot, 40*slot)
	}
	if p.run(time.Second); p.from.route(p.now, true, false).HasDetours() {
		t.Error("a long transfer spares a leg")
	}
}

func TestTCPsFirstWindowProvesOnlyWhatTheLineSoonDelivers(t *testing.T) {
	for cellTime, want := range map[time.Duration][2]int{0: {64, 90}, 40 * ms: {40, 63}, 180 * ms: {minWindow, trialWindow}} {
		p := exitPath(cellTime)
		p.unwritten, p.from.send.run, p.from.send.wroteAt = 9, transferRun, p.now // as bulk, which the path makes queue
		p.run(9*cellTime + 60*ms)
		within(t, "the window", int(p.from.send.window.cells), want[0], want[1])
	}
}

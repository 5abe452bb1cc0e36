package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
)

// The queue is in the lines, as when TCP fills a deep buffer, so no smaller window would drain it.
func TestTransferPutsUpWithAQueueOfThreeSeconds(t *testing.T) {
	const queue = 3 * time.Second
	for name, light := range map[string]int{"from its start": 0, "after a minute with little to send": 60} {
		p := newPath()
		p.cellTime, p.queues = 5*ms, [split.Legs]time.Duration{queue, queue, queue, queue}
		p.from.Ping()
		p.run(5 * time.Second)
		for range light {
			p.unwritten += 20
			p.run(time.Second)
		}
		p.unwritten = 100_000
		p.run(20 * time.Second)
		for range 6 {
			before := p.arrived()
			p.run(5 * time.Second)
			within(t, name+": the cells that arrive in 5 s", p.arrived()-before, 900, 1100)
		}
	}
}

// TCP fills a buffer of a second, backs off and fills it again. None of that is the stream's backlog.
func TestTransferPutsUpWithADeepQueueThatSwings(t *testing.T) {
	p := newPath()
	p.cellTime, p.unwritten = 20*ms, 100_000
	hold := func(queue, length time.Duration) {
		p.queues = [split.Legs]time.Duration{queue, queue, queue, queue}
		p.run(length)
	}
	swing := func(times int) {
		for range times {
			for queue := 500 * ms; queue < time.Second; queue += 10 * ms {
				hold(queue, 30*ms)
			}
			for queue := time.Second; queue > 500*ms; queue -= 10 * ms {
				hold(queue, 10*ms)
			}
		}
	}
	swing(10)
	before := p.arrived()
	swing(20)
	within(t, "the cells that arrive in 40 s", p.arrived()-before, 1700, 2100)
}

// The window has closed on a backlog, and TCP has meanwhile filled the lines.
func TestAClosedWindowSoonLearnsOfAQueueInTheLines(t *testing.T) {
	p := newPath()
	p.cellTime, p.unwritten = 5*ms, 100_000
	p.run(5 * time.Second)
	p.queues = [split.Legs]time.Duration{time.Second, time.Second, time.Second, time.Second}
	p.from.send.window.cells = minWindow
	p.run(9 * time.Second)
	within(t, "the window", int(p.from.send.window.cells), 50, maxWindow)
}

package flow

import (
	"fmt"
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
)

// These are lines of 64 and 40 kbit/s, on which a first window takes longer than a report can tell.
func TestAFirstWindowOnASlowLineDrainsAndIsNotSentAgain(t *testing.T) {
	const length = 3 * time.Minute
	for _, cellTime := range []time.Duration{180 * ms, 280 * ms} {
		for _, jammed := range []int{0, split.Legs} {
			p, name := newPath(), fmt.Sprintf("with a cell in %v, after a queue on %d legs", cellTime, jammed)
			p.jam(jammed)
			p.cellTime, p.queues, p.unwritten = cellTime, [split.Legs]time.Duration{}, 100_000
			within(t, name+": the cells sent again", p.run(length).count(resent), 0, 5)
			within(t, name+": the cells that have arrived", p.arrived(), int(length/cellTime)*9/10, int(length/cellTime)+1)
			within(t, name+": the seconds of backlog", int((p.freeAt-p.now)/time.Second), -1, 3)
		}
	}
}

func TestABacklogDrainsThoughItsCircuitHasMoved(t *testing.T) {
	p := newPath()
	p.cellTime, p.unwritten = 180*ms, 100_000
	p.run(5 * time.Second)
	p.from.Rewind()
	p.run(4 * time.Minute)
	within(t, "the cells sent again in the end", p.run(time.Minute).count(resent), 0, 5)
	within(t, "the seconds of backlog", int((p.freeAt-p.now)/time.Second), -1, 3)
}

// The line is quick again, and what was queued for it is gone.
func TestABacklogThatIsDroppedIsSentAgain(t *testing.T) {
	p := newPath()
	p.cellTime, p.unwritten = 180*ms, 250
	p.run(20 * time.Second)
	p.cellTime, p.freeAt, p.flying = 0, 0, nil
	p.run(time.Minute)
	within(t, "the cells that have arrived", p.arrived(), 250, 250)
}

package pipe

import (
	"math"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/link"
)

const (
	// There are at least leastPlaces, and one for each ampleCells a second that the holders move.
	leastPlaces, ampleCells = 4, 100
	// Beyond those they shrink by a part a second while the CPU limits bulk. While it does not, they grow by
	// a part and by a number, so holders who are slow or idle keep nobody waiting.
	shrinkPart, growPart, growPlaces = 0.3, 0.5, 10
	// Holders go back in line if they are this many times too many.
	overrun = 1.5
	// Those in line share a part of the node's bulk equally. So whoever holds the turns, nobody is far slower than without them.
	// Where users are known, none can hold them, and a smaller part does.
	linePart, knownLinePart = 1.0 / 8, 1.0 / 32
	// Conversations gather for chatGap times chat's part of the node's bytes, and for longestGap at most.
	// A short rush must not slow them, so the gap is at most one part in gapRamp of the time for which a line has stood.
	chatGap, longestGap, gapRamp = 3 * time.Second, 1500 * time.Millisecond, 8
)

// places decides how many transfers may hold a turn, and what the others get. It is handed its time.
type places struct {
	count       float64
	at, emptyAt clock.Time // the last update, and the last without a line
	// These are of about the last second: the cells of the holders and of those in line, and the node's bytes in each class.
	held, waiting, chat, bulk float64
	counters                  link.Counters
	limited                   bool
}

// period is what has happened since the last update.
type period struct {
	held, waiting  int // cells
	busy, line     int // transfers
	sheds, limited bool
	counters       link.Counters
}

func (p *places) start(now clock.Time, counters link.Counters) {
	*p = places{count: leastPlaces, at: now, emptyAt: now, counters: counters}
}

func (p *places) update(now clock.Time, last period) {
	elapsed := min(now-p.at, time.Second).Seconds()
	fade := math.Exp(-elapsed)
	moved := func(class link.Class) float64 {
		return float64(last.counters.In[class] + last.counters.Out[class] - p.counters.In[class] - p.counters.Out[class])
	}
	p.held, p.waiting = p.held*fade+float64(last.held), p.waiting*fade+float64(last.waiting)
	p.chat, p.bulk = p.chat*fade+moved(link.Chat), p.bulk*fade+moved(link.Bulk)
	p.at, p.counters, p.limited = now, last.counters, last.limited
	if last.line == 0 {
		p.emptyAt = now
	}
	busy, line := float64(last.busy), float64(last.line)
	switch {
	case last.limited:
		p.count = max(leastPlaces, p.held/ampleCells, min(p.count, busy)*(1-shrinkPart*elapsed))
	case last.sheds:
		p.count = min(max(p.count, busy)*(1+growPart*elapsed)+growPlaces*elapsed, 2*busy+leastPlaces)
	default:
		p.count = busy + max(line, growPlaces)*elapsed
	}
}

func (p *places) hasRoomFor(busy int) bool { return float64(busy) < p.count }

func (p *places) overrunBy(busy int) bool { return p.limited && float64(busy) > overrun*p.count+1 }

// drip returns the cells that each of so many in line may move in a flow.DripGap.
func (p *places) drip(line int, usersKnown bool) int {
	part := linePart
	if usersKnown {
		part = knownLinePart
	}
	return int(part * (p.held + p.waiting) * flow.DripGap.Seconds() / float64(max(line, 1)))
}

func (p *places) writeGap() time.Duration {
	return min(time.Duration(float64(chatGap)*p.chat/(p.chat+p.bulk+1)), longestGap, (p.at-p.emptyAt)/gapRamp)
}

package pipe

import (
	"testing"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/link"
)

// node is a model whose CPU carries so many cells a second, for holders that each can use so many, with an endless line.
type node struct {
	places
	now         clock.Time
	cpu, each   int
	busy        int
	chatPerCell uint64
	counts      link.Counters
}

func (n *node) run(length time.Duration) {
	for end := n.now + length; n.now < end; {
		n.now += turnPeriod
		cells := min(n.busy*n.each, n.cpu) / int(time.Second/turnPeriod)
		n.counts.In[link.Bulk] += uint64(cells)
		n.counts.In[link.Chat] += uint64(cells) * n.chatPerCell
		n.update(n.now, period{held: cells, busy: n.busy, line: 100, sheds: true, limited: n.busy*n.each >= n.cpu, counters: n.counts})
		for n.busy = max(n.busy-1, 0); n.hasRoomFor(n.busy); { // one file ends in each period
			n.busy++
		}
	}
}

func TestThereAreAsManyPlacesAsItTakesToFillTheCPU(t *testing.T) {
	for _, c := range []struct{ cpu, each, least, most int }{
		{300, 1000, leastPlaces, leastPlaces}, {20_000, 1000, 200, 220}, {600, 5, 100, 140}, {20_000, 50, 380, 440},
	} {
		n := node{cpu: c.cpu, each: c.each}
		if n.run(20 * time.Second); n.busy < c.least || n.busy > c.most {
			t.Errorf("%+v: %d places", c, n.busy)
		}
	}
}

func TestThoseInLineShareTheirPartOfTheBulk(t *testing.T) {
	n := node{cpu: 20_000, each: 1000}
	n.run(20 * time.Second)
	if part := float64(100*n.drip(100, false)) / flow.DripGap.Seconds() / float64(n.cpu); part < 0.9*linePart || part > 1.1*linePart {
		t.Errorf("they get %.3f", part)
	}
}

func TestTheGapFollowsChatsPartOnceALineHasStood(t *testing.T) {
	n := node{cpu: 600, each: 1000, chatPerCell: 10}
	if n.run(time.Second); n.writeGap() > 150*time.Millisecond {
		t.Errorf("after a second it is %v", n.writeGap())
	}
	if n.run(20 * time.Second); n.writeGap() != longestGap {
		t.Errorf("beside much chat it is %v", n.writeGap())
	}
	n.chatPerCell = 0
	if n.run(10 * time.Second); n.writeGap() > 10*time.Millisecond {
		t.Errorf("beside none it is %v", n.writeGap())
	}
}

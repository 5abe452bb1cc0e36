package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
)

type sheddingHop struct{}

func (sheddingHop) ShortOfCPU() bool { return true }
func (sheddingHop) Sheds() bool      { return true }

func TestOnlyTheClientHearsOfSheddingAtTheOtherEndAndNotForLong(t *testing.T) {
	exchange := func(p *path) {
		p.say()
		p.to.Write(p.now, make([]byte, 300))
		p.run(time.Second)
	}
	p := newPath()
	p.from.FirstHop = sheddingHop{}
	if exchange(p); !p.from.Thrifty(p.now) || p.to.Thrifty(p.now) {
		t.Errorf("of the entry, the client knows: %v, and the exit: %v", p.from.Thrifty(p.now), p.to.Thrifty(p.now))
	}
	p = newPath()
	p.to.FirstHop = hop(true)
	exchange(p)
	within(t, "the gap in ms behind an exit that is only short of CPU", int(p.from.WriteGap(p.now)/ms), 0, 0)
	p.to.FirstHop = sheddingHop{}
	exchange(p)
	within(t, "the gap behind one that sheds", int(p.from.WriteGap(p.now)/ms), 450, 470)
	p.run(exitWordLife)
	within(t, "the gap after a lull", int(p.from.WriteGap(p.now)/ms), 0, 0)
}

func TestTheGapGrowsWithTheQueueUpToALimit(t *testing.T) {
	for queue, gap := range map[time.Duration]time.Duration{300 * ms: leastGap + 300*ms, 2 * time.Second: longestGap} {
		p := newPath()
		p.from.FirstHop, p.queues = sheddingHop{}, [split.Legs]time.Duration{queue, queue, queue, queue}
		for range 100 {
			p.say()
			p.run(200 * ms)
		}
		within(t, "the gap in ms", int(p.from.WriteGap(p.now)/ms), int(gap/ms)-50, int(gap/ms)+50)
	}
}

func TestATransferBehindASheddingNodeStartsSmallAndStillGrows(t *testing.T) {
	transfer := func(p *path, length time.Duration) int {
		for end := p.now + length; p.now < end; {
			p.from.Write(p.now, make([]byte, p.from.Writable()))
			p.run(ms)
		}
		return p.from.send.window.used
	}
	calm, shedding := newPath(), newPath()
	shedding.from.FirstHop = sheddingHop{}
	within(t, "the first round trip's cells on a calm path", transfer(calm, 30*ms), 2*thriftyWindow, initialWindow)
	within(t, "behind a node that sheds", transfer(shedding, 30*ms), thriftyWindow, thriftyWindow)
	within(t, "and a little later", transfer(shedding, 300*ms), 4*thriftyWindow, 1<<20)
}

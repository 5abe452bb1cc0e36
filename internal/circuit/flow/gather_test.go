package flow

import (
	"testing"
	"time"

	"lanternpost/internal/circuit/split"
)

func TestChatGathersInFewerCellsOnlyOnALoadedPath(t *testing.T) {
	const messages = 200
	for name, test := range map[string]struct {
		load        func(*path)
		least, most int
	}{
		"calm":             {func(*path) {}, messages, messages},
		"a crowded peer":   {func(p *path) { p.to.memory.CrowdedUntil = time.Hour }, messages / 5, messages / 3},
		"a crowded sender": {func(p *path) { p.from.memory.CrowdedUntil = time.Hour }, messages / 5, messages / 3},
		"a queue":          {func(p *path) { p.queues = [split.Legs]time.Duration{300 * ms, 300 * ms, 300 * ms, 300 * ms} }, messages / 5, messages / 3},
	} {
		p := newPath()
		test.load(p)
		p.from.Ping()
		p.run(2 * time.Second)
		cells := 0
		for i := range messages {
			p.say()
			cells += p.run(30 * ms).count(fresh)
			if i == 0 && cells != 1 {
				t.Errorf("%s: a lone message waited", name)
			}
		}
		within(t, name+": the cells", cells, test.least, test.most)
	}
}

func TestATransferThatComesInTCPSegmentsFillsItsCells(t *testing.T) {
	const segments, size = 500, 1208
	p := newPath()
	for range segments {
		p.from.Write(p.now, make([]byte, size))
		p.run(20 * ms)
	}
	within(t, "the cells", sendings(p.sent).count(fresh), 0, segments*size/MaxSegment+5)
}

func TestAShortTransfersLastCellDoesNotWait(t *testing.T) {
	p := newPath()
	p.from.Write(p.now, make([]byte, 32<<10))
	p.from.Write(p.now, make([]byte, 20_000))
	p.run(30 * ms)
	within(t, "the cells unsent", p.from.send.unsent(), 0, 0)
}

package flow

import (
	"testing"
	"time"
)

func TestOneTimeoutRepairsATailOfAnyLength(t *testing.T) {
	for _, cells := range []int{2, 20, 250, 900} {
		p := newPath()
		p.from.send.window.cells, p.from.send.window.usedAt, p.from.legs.slowest = maxWindow, p.now, 4*time.Second
		p.unwritten, p.lose = cells, fresh
		sent := p.run(p.from.timeout() + 2*time.Second)
		within(t, "the cells that have arrived", p.arrived(), cells, cells)
		within(t, "the cells resent", sent.count(resent), cells, cells)
	}
}

func TestATailArrivesWithinTenSecondsOfAJamsEnd(t *testing.T) {
	for jam := time.Second; jam < time.Minute; jam += 3 * time.Second {
		p := newPath()
		p.from.legs.slowest = 20 * time.Second
		p.unwritten, p.lose = 250, anything
		within(t, "the cells resent in the jam", p.run(jam).count(resent), 0, int(jam/longestTimeout))
		p.lose = nil
		p.run(10 * time.Second)
		within(t, "the cells that have arrived", p.arrived(), 250, 250)
		within(t, "the next timeout in ms", int(p.from.timeout().Milliseconds()), 0, 1000)
	}
}

func TestATailThatIsOnlyQueuedIsNotResent(t *testing.T) {
	p := newPath()
	p.unwritten, p.freeAt, p.cellTime = 200, p.now+time.Second, 10*ms // chat passes this backlog
	within(t, "the cells resent", p.run(10*time.Second).count(resent), 1, 2+2*firstStep)
	within(t, "the cells that have arrived", p.arrived(), 200, 200)
}

func TestADeliveryEndsTheBackOff(t *testing.T) {
	p := newPath()
	p.lose = anything
	p.say()
	p.run(14 * time.Second)
	p.lose = nil
	p.from.Renew()
	p.run(time.Second)
	within(t, "the cells that have arrived", p.arrived(), 1, 1)
}

func TestRepeatsThatAreOnlyQueuedAreNotRepeated(t *testing.T) {
	p := newPath()
	p.unwritten = 100
	p.lose = func(s sending) bool {
		if s.again {
			p.freeAt = max(p.freeAt, p.now+5*time.Second) // which only chat passes
		}
		return fresh(s) && s.seq < 80
	}
	const timeouts = 20 // at most
	within(t, "the cells resent", p.run(10*time.Second).count(resent), 80, 80+timeouts*(1+firstStep))
	within(t, "the cells that have arrived", p.arrived(), 100, 100)
}

func TestALostTailOfChatIsResentWhole(t *testing.T) {
	for slowest, limit := range map[time.Duration]time.Duration{0: 3 * time.Second, 20 * time.Second: 10 * time.Second} {
		p := newPath()
		p.from.legs.slowest, p.lose = slowest, fresh
		for range 30 {
			p.say()
			p.run(10 * ms)
		}
		p.run(limit - 300*ms)
		within(t, "the cells that are missing", p.from.Unacknowledged(), 0, 0)
	}
}

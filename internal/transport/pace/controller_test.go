package pace

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "lanternpost/internal/testkit/seeded"
)

func buffered(mbits float64, roundTrip, buffer time.Duration) line {
	return line{rate: mbits * mbit, roundTrip: roundTrip, buffer: buffer}
}

func deep(mbits float64) line { return buffered(mbits, 60*ms, 3*second) }

func policed(mbits float64) line {
	return line{rate: mbits * mbit, roundTrip: 60 * ms, policer: 32 << 10}
}

func lossy(mbits, loss float64) line {
	l := buffered(mbits, 60*ms, 100*ms)
	l.loss = loss
	return l
}

type adder func(l *line, bulk, chat float64) *controlled

var link, node adder = (*line).addLink, (*line).addNode

func TestALineIsFoundFollowedDownAndFoundAgain(t *testing.T) {
	for name, test := range map[string]struct {
		add                        adder
		line                       line
		use, queue, lost, regrowth float64
	}{
		"link, deep":    {link, deep(4), 0.9, 130, 0, 2},
		"link, slow":    {link, deep(0.6), 0.85, 400, 0, 4},
		"link, far":     {link, buffered(4, 400*ms, 3*second), 0.85, 300, 0, 4},
		"link, shallow": {link, buffered(4, 60*ms, 10*ms), 0.9, 10, 0.05, 4},
		"link, policed": {link, policed(1), 0.9, 0, 0.1, 4},
		"node, deep":    {node, deep(4), 0.85, 200, 0, 3},
		"node, policed": {node, policed(4), 0.9, 0, 0.1, 4},
	} {
		try(t, name, test.line, func(l *line, m means) {
			test.add(l, unlimited, 0)
			for _, phase := range []string{"at first", "at a fifth"} {
				l.run(5 * second)
				run := l.run(15 * second)
				m.within("the use "+phase, run.rate()/l.rate, test.use, 1.1)
				m.within("the queue "+phase, run.queue(0.9), 0, test.queue)
				m.within("the loss "+phase, run.lostShare(), 0, test.lost)
				l.rate /= 5
			}
			from := l.now
			for l.rate *= 25; l.now-from < 30*second && l.use(200*ms) < 0.75; {
			}
			m.within("the seconds to regrow", (l.now - from).Seconds(), 0, test.regrowth)
		})
	}
}

func TestAFlappingLineIsUsedWhileItIsWide(t *testing.T) {
	try(t, "link", buffered(20, 60*ms, 100*ms), func(l *line, m means) {
		l.addLink(unlimited, 0)
		for range 5 {
			l.rate = 4 * mbit
			l.run(3 * second)
			l.rate = 20 * mbit
			m.within("the use", l.use(3*second)/5, 0.6, 1)
			m.within("the loss", l.last.lostShare()/5, 0, 0.1)
		}
	})
}

func TestTheFirstSecondsOnANarrowLineLoseLittle(t *testing.T) {
	for name, test := range map[string]struct {
		add  adder
		line line
		lost float64
	}{"link": {link, policed(1), 0.3}, "node": {node, policed(1), 0.6}} {
		try(t, name, test.line, func(l *line, m means) {
			test.add(l, unlimited, 0)
			m.within("the loss", l.run(5*second).lostShare(), 0, test.lost)
		})
	}
}

func TestANewLinkDoublesItsRateEachRoundTrip(t *testing.T) {
	try(t, "fast line", buffered(200, 200*ms, 3*second), func(l *line, m means) {
		l.addLink(unlimited, 0)
		m.within("the longest queue", l.run(1400*ms).queue(1), 0, 600)
		l.run(second)
		m.within("the use then", l.use(second), 0.8, 1.5)
	})
}

func TestRandomLossAndJitterAreNoCongestion(t *testing.T) {
	jittery := buffered(4, 60*ms, 300*ms)
	jittery.jitter = 60 * ms
	for name, test := range map[string]struct {
		add  adder
		line line
		use  float64
	}{
		"link, 1%": {link, lossy(30, 0.01), 0.75}, "link, 5%": {link, lossy(10, 0.05), 0.5},
		"node, 1%": {node, lossy(30, 0.01), 0.9}, "node, 5%": {node, lossy(10, 0.05), 0.7},
		"link, jitter": {link, jittery, 0.9}, "node, jitter": {node, jittery, 0.9},
	} {
		try(t, name, test.line, func(l *line, m means) {
			test.add(l, unlimited, 0)
			l.run(5 * second)
			m.within("the use", l.use(20*second), test.use, 1.01)
		})
	}
	try(t, "a trickle learns the loss", lossy(10, 0.05), func(l *line, m means) {
		c := l.addLink(mbit, 0)
		l.run(60 * second)
		m.within("the Mbit/s allowed", c.Rate()/mbit, 9.5, 16)
	})
}

func TestAHiccupCostsLittle(t *testing.T) {
	try(t, "link", deep(8), func(l *line, m means) {
		c, least := l.addLink(unlimited, 0), unlimited
		l.run(10 * second)
		l.freeAt += 300 * ms
		for range 100 {
			l.run(10 * ms)
			least = min(least, c.Rate())
		}
		m.within("the least rate", least/l.rate, 0.1, 1)
		m.within("the use after it", l.use(second), 0.8, 1.1)
	})
}

func TestOneBadRoundTakesAtMostHalf(t *testing.T) {
	var c Controller
	c.Reset(NodeLimits(100 * mbit))
	c.Update(second, Round{Elapsed: RoundLength, RoundTrip: 250 * ms, Circuits: 1, Delivered: Packet, Queue: 80 * ms})
	within(t, "the Mbit/s allowed", c.Rate()/mbit, 35, 50)
}

func TestAQueueAndItsOverflowCostOneCutAndNotTwo(t *testing.T) {
	var rates [2]float64
	for lost := range rates {
		var c Controller
		c.Reset(Limits{Floor: minRate, Start: 8 * mbit, Ceiling: 8 * mbit, Queue: linkTarget})
		c.Update(second, Round{
			Elapsed: RoundLength, RoundTrip: 60 * ms, Circuits: 1, BulkHeld: true,
			Delivered: 80 * Packet, Packets: 80, Lost: lost, Queue: 100 * ms,
		})
		rates[lost] = c.Rate()
	}
	within(t, "the rate with a loss over that without", rates[1]/rates[0], 0.95, 1)
}

func TestALossCutsOnlyASenderThatUsesItsRate(t *testing.T) {
	for held, want := range map[bool][2]float64{false: {7.5, 8}, true: {5, 6}} {
		var c Controller
		c.Reset(Limits{Floor: minRate, Start: 8 * mbit, Ceiling: 8 * mbit, Queue: linkTarget})
		c.Update(second, Round{
			Elapsed: RoundLength, RoundTrip: 60 * ms, Circuits: 1, BulkHeld: held,
			Delivered: 40 * Packet, Packets: 40, Lost: 1, Queue: 35 * ms,
		})
		within(t, "the Mbit/s allowed", c.Rate()/mbit, want[0], want[1])
	}
}

func TestSendersComeToShareALineByTheirCircuits(t *testing.T) {
	for name, test := range map[string]struct {
		add                   adder
		line                  line
		circuits, least, most float64
	}{
		"deep":       {link, deep(8), 1, 0.7, 1.4},
		"deep, four": {link, deep(8), 4, 2.5, 6},
		"policed":    {link, policed(8), 1, 0.6, 1.6},
	} {
		try(t, name, test.line, func(l *line, m means) {
			first := test.add(l, unlimited, 0)
			l.run(10 * second)
			late := test.add(l, unlimited, 0)
			late.circuits = test.circuits
			l.run(5 * second)
			rates := l.rates(15*second, &first.gotBulk, &late.gotBulk)
			m.within("the latecomer's rate over the first's", rates[1]/rates[0], test.least, test.most)
		})
	}
}

func TestACrowdDoesNotTakeItsOwnQueueForTCPs(t *testing.T) {
	for name, test := range map[string]struct {
		add                adder
		line               line
		least, queue, lost float64
	}{"links": {link, deep(8), 0.35, 180, 0}, "nodes": {node, deep(8), 0.18, 250, 0}, "policed": {link, policed(8), 0.1, 0, 0.11}} {
		try(t, name, test.line, func(l *line, m means) {
			var got []*int
			for range 12 {
				got = append(got, &test.add(l, unlimited, 0).gotBulk)
				l.run(300 * ms)
			}
			l.run(5 * second)
			m.within("the least part of a fair share", slices.Min(l.rates(15*second, got...))*12/l.rate, test.least, 1)
			m.within("the queue", l.last.queue(0.9), 0, test.queue)
			m.within("the loss", l.last.lostShare(), 0, test.lost)
		})
	}
}

func TestNeitherSideStarvesBesideTCP(t *testing.T) {
	for _, test := range []struct {
		add               adder
		line              line
		circuits, flows   int
		least, most, lost float64
	}{
		{link, buffered(6, 60*ms, 100*ms), 1, 1, 0.4, 1.5, 0.02},
		{link, buffered(6, 60*ms, 100*ms), 1, 4, 0.4, 2, 0.02},
		{link, buffered(6, 60*ms, 100*ms), 4, 4, 0.7, 1.5, 0.04},
		{link, buffered(6, 20*ms, 50*ms), 4, 4, 0.6, 1.5, 0.07},
		{link, buffered(6, 60*ms, 20*ms), 1, 4, 0.5, 3.6, 0.09},
		{link, buffered(6, 60*ms, second), 1, 4, 0.22, 2, 0.04},
		{link, buffered(20, 150*ms, 300*ms), 1, 4, 0.5, 2, 0.02},
		{node, buffered(6, 60*ms, 100*ms), 4, 4, 0.65, 1.5, 0.04},
	} {
		name := fmt.Sprintf("%d circuits and %d flows in %v", test.circuits, test.flows, test.line.buffer)
		try(t, name, test.line, func(l *line, m means) {
			c := test.add(l, unlimited, 0)
			c.circuits = float64(test.circuits)
			l.addTCP(test.flows)
			l.run(5 * second)
			each := l.rates(50*second, &c.gotBulk)[0] / c.circuits
			m.within("a circuit's part of a fair share", each*float64(test.circuits+test.flows)/l.last.rate(), test.least, test.most)
			m.within("the loss", l.last.lostShare(), 0, test.lost)
			l.sources = l.sources[:1]
			l.run(RetestPeriod + 3*second)
			m.within("the queue once TCP has gone", l.run(5*second).queue(0.5), 0, 100)
		})
	}
}

func TestBulkGivesWayBeforeChat(t *testing.T) {
	for name, add := range map[string]adder{"link": link, "node": node} {
		try(t, name, deep(8), func(l *line, m means) {
			c := add(l, unlimited, 3*mbit)
			l.run(10 * second)
			l.rate = 4 * mbit
			m.within("the part of chat that a halved line carries", l.rates(5*second, &c.gotChat)[0]/c.chat, 0.95, 1.1)
			l.rate = mbit
			l.run(5 * second)
			m.within("the queue in a line too narrow for chat", l.run(20*second).queue(0.9), 0, 1000)
		})
	}
	try(t, "beside a queue of another's", deep(8), func(l *line, m means) {
		c := l.addNode(unlimited, mbit)
		l.run(5 * second)
		l.lag = 150 * ms
		l.run(second)
		c.chat = 6 * mbit
		l.run(250 * ms)
		m.within("the part of a burst of chat that is carried", l.rates(500*ms, &c.gotChat)[0]/c.chat, 0.85, 1.1)
	})
}

func TestASenderWithLittleToSendKeepsRoomForBursts(t *testing.T) {
	try(t, "node", deep(8), func(l *line, m means) {
		c := l.addNode(mbit, 0)
		l.run(5 * second)
		l.lag = 100 * ms
		l.run(700 * ms)
		m.within("the Mbit/s allowed in a brief queue", c.Rate()/mbit, 1.3, 40)
		l.lag, l.rate = 0, 0.8*mbit
		l.run(second)
		m.within("the queue if the line stays too narrow", l.run(5*second).queue(0.9), 0, 220)
		l.rate, c.bulk = 8*mbit, 0.1*mbit
		l.run(20 * second)
		c.bulk = unlimited
		m.within("the use by a burst long after", l.use(second), 0.65, 1.5)
	})
	try(t, "after a policer", policed(0.8), func(l *line, m means) {
		c := l.addNode(mbit, 0)
		l.run(10 * second)
		l.rate, c.bulk = 8*mbit, 0.1*mbit
		l.run(20 * second)
		c.bulk = unlimited
		m.within("the use by a burst long after", l.use(second), 0.7, 1.5)
	})
}

func TestRatesStayWithinBoundsWhateverPeersReport(t *testing.T) {
	duration := func(least, most time.Duration) *rapid.Generator[time.Duration] {
		return rapid.Map(rapid.Int64Range(int64(least), int64(most)), func(n int64) time.Duration { return time.Duration(n) })
	}
	rounds := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Round {
		packets := rapid.IntRange(0, 100_000).Draw(t, "packets")
		return Round{
			Elapsed: duration(time.Microsecond, time.Hour).Draw(t, "elapsed"), RoundTrip: duration(0, time.Minute).Draw(t, "round trip"),
			Queue: duration(Unknown, time.Hour).Draw(t, "queue"), Delivered: rapid.IntRange(0, 1<<30).Draw(t, "delivered"),
			Packets: packets, Lost: rapid.IntRange(0, packets).Draw(t, "lost"), Circuits: rapid.Float64Range(0, 1e5).Draw(t, "circuits"),
			BulkHeld: rapid.Bool().Draw(t, "bulk held"), ChatHeld: rapid.Bool().Draw(t, "chat held"),
		}
	}), 1, 60)
	rapid.Check(t, func(t *rapid.T) {
		var c Controller
		start, capped, now := rapid.Float64Range(minRate, 1e9).Draw(t, "start"), rapid.Bool().Draw(t, "capped"), RetestPeriod
		c.Reset(LinkLimits(start, linkTarget))
		ceiling := 1e18
		if capped {
			c.Reset(NodeLimits(start))
			ceiling = start
		}
		for _, r := range rounds.Draw(t, "rounds") {
			now += r.Elapsed
			c.Update(now, r)
			chat, bulk := c.Windows()
			if !(minRate <= c.Rate() && c.Rate() <= c.ChatRate() && c.ChatRate() <= ceiling && 0 < bulk && bulk <= chat && chat < 1e30) {
				t.Fatalf("the rates are %v and %v, and the windows %v and %v", c.Rate(), c.ChatRate(), bulk, chat)
			}
		}
	})
}

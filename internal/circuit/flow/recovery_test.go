package flow

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/transport/cell"
)

// sending is a frame that the sender of a path has sent.
type sending struct {
	frame
	at          clock.Time
	bulk, again bool
	size        int
	slots       []int
}

// path carries one stream one way, and its acknowledgements back. A test scripts what becomes of the frames.
type path struct {
	from, to Stream
	now      clock.Time
	// queues are what each leg adds to 20 ms, and cellTime what a relay takes over each frame. Chat passes its backlog.
	queues           [split.Legs]time.Duration
	cellTime, freeAt time.Duration
	lose             func(sending) bool
	noRoom           bool // for bulk
	unwritten        int  // cells
	readLimit        int  // bytes in each step of 10 ms, unless it is zero
	sent             []sending
	seen             map[uint32]bool
	flying           []func() bool
}

// newPath returns one whose legs have been timed.
func newPath() *path {
	p := &path{now: time.Second, seen: map[uint32]bool{}}
	for _, s := range []*Stream{&p.from, &p.to} {
		s.Init(&Memory{Cells: &cell.Pool{Limit: 1 << 20}}, p.now)
		for slot := range split.Legs {
			s.Joined(0, slot)
		}
	}
	p.to.Answers = true
	p.from.Ping()
	p.run(time.Second)
	return p
}

func (p *path) fly(c *cell.Cell, to *Stream, slots []int, wait func(slot int) time.Duration) {
	body, bulk, first := bytes.Clone(c.Body()), c.Bulk, true
	for _, slot := range slots {
		at := p.now + 20*ms + wait(slot)
		p.flying = append(p.flying, func() bool {
			if p.now >= at {
				arrived := to.memory.Cells.New(cell.Data, 0).Append(body...)
				arrived.Bulk = bulk
				to.Receive(p.now, arrived, slot, first)
				first = false
			}
			return p.now >= at
		})
	}
}

func (p *path) slots(c *cell.Cell) (slots []int) {
	if c.Bulk {
		return []int{len(p.sent) % split.Legs}
	}
	for i := range max(split.Route(c.Route).Copies(), 1) {
		slots = append(slots, split.Route(c.Route).Rank(i))
	}
	return slots
}

func (p *path) send(c *cell.Cell) {
	s := sending{at: p.now, bulk: c.Bulk, size: c.Len(), slots: p.slots(c)}
	if s.decode(p.from.memory.Cells.Clone(c)); s.flags&hasData != 0 {
		s.again, p.seen[s.seq] = p.seen[s.seq], true
	}
	p.sent = append(p.sent, s)
	if p.lose == nil || !p.lose(s) {
		p.freeAt = max(p.freeAt, p.now) + p.cellTime
		backlog := p.cellTime
		if c.Bulk {
			backlog = p.freeAt - p.now
		}
		p.fly(c, &p.to, s.slots, func(slot int) time.Duration { return backlog + p.queues[slot] })
	}
	p.from.memory.Cells.Free(c)
}

// run lets time pass, and returns what was sent in it.
func (p *path) run(length time.Duration) sendings {
	first, buffer := len(p.sent), make([]byte, 64*MaxSegment)
	for end := p.now + length; p.now < end; p.now += 10 * ms {
		p.flying = slices.DeleteFunc(p.flying, func(arrive func() bool) bool { return arrive() })
		for p.to.Read(p.now, buffer[:cmp.Or(p.readLimit, len(buffer))]) > 0 && p.readLimit == 0 {
		}
		for c := p.to.Next(p.now, true); c != nil; c = p.to.Next(p.now, true) {
			p.fly(c, &p.from, p.slots(c), func(int) time.Duration { return 0 })
		}
		for {
			if p.unwritten > 0 && p.from.Writable() > 0 {
				p.unwritten -= p.from.Write(p.now, buffer[:min(p.unwritten, 64)*MaxSegment]) / MaxSegment
			}
			c := p.from.Next(p.now, !p.noRoom)
			if c == nil {
				break
			}
			p.send(c)
		}
	}
	return p.sent[first:]
}

func (p *path) say() { p.from.Write(p.now, make([]byte, 300)) }

// jam gives the first legs a queue of a second, and lets the sender learn of it.
func (p *path) jam(legs int) {
	for slot := range legs {
		p.queues[slot] = time.Second
	}
	p.from.Ping()
	p.run(1400 * ms)
}

type sendings []sending

func (all sendings) count(match func(sending) bool) (n int) {
	for _, s := range all {
		if match(s) {
			n++
		}
	}
	return n
}

func resent(s sending) bool  { return s.again }
func fresh(s sending) bool   { return s.flags&hasData != 0 && !s.again }
func ping(s sending) bool    { return s.flags&isPing != 0 }
func anything(sending) bool  { return true }
func (p *path) arrived() int { return int(p.to.recv.next) }

func (p *path) suspects() (n int) {
	for slot := range split.Legs {
		if p.from.SuspectSince(slot) != 0 {
			n++
		}
	}
	return n
}

func TestTransferKeepsTheNarrowestHopBusyWithAShortBacklog(t *testing.T) {
	p := newPath()
	p.cellTime, p.unwritten = 5*ms, 10_000
	p.run(5 * time.Second)
	within(t, "the cells sent in 5 s", p.run(5*time.Second).count(fresh), 900, 1100)
	within(t, "the backlog in ms", int((p.freeAt - p.now).Milliseconds()), 0, 400)
}

func TestTransferPutsUpWithAQueueThatChatMeetsToo(t *testing.T) {
	p := newPath()
	p.queues = [split.Legs]time.Duration{700 * ms, 700 * ms, 700 * ms, 700 * ms}
	p.from.Ping()
	p.run(2 * time.Second)
	p.cellTime, p.unwritten = 5*ms, 10_000
	p.run(10 * time.Second)
	within(t, "the cells sent in 5 s", p.run(5*time.Second).count(fresh), 900, 1100)
	within(t, "the backlog in ms", int((p.freeAt - p.now).Milliseconds()), 0, 800)
	p.queues = [split.Legs]time.Duration{}
	p.run(3 * time.Second)
	within(t, "the backlog once that queue has gone", int((p.freeAt - p.now).Milliseconds()), 0, 400)
}

func TestAllGapsAreResentAfterOneTimeoutAndNothingElse(t *testing.T) {
	p := newPath()
	p.unwritten = 1500
	p.run(time.Second) // which opens the window
	p.unwritten, p.lose = 600, func(s sending) bool { return fresh(s) && s.seq%20 == 0 }
	sent := p.run(1200 * ms)
	first := sent[slices.IndexFunc(sent, resent)].at
	within(t, "the cells resent at the timeout", sent.count(func(s sending) bool { return s.again && s.at == first }), 10, 30)
	within(t, "the cells resent in all", sent.count(resent), 30, 30)
	within(t, "the cells that have arrived", p.arrived(), 2100, 2100)
}

func TestCellsThatNoneHasPassedAreNotResent(t *testing.T) {
	p := newPath()
	p.unwritten = 200
	p.lose = func(s sending) bool {
		if clear(p.queues[:]); fresh(s) && s.seq >= 50 {
			p.queues[s.slots[0]] = 800 * ms
		}
		return fresh(s) && s.seq == 10
	}
	within(t, "the cells resent", p.run(750*ms).count(resent), 1, 1)
}

func TestALostTailIsResentWhole(t *testing.T) {
	p := newPath()
	p.unwritten, p.lose = 100, func(s sending) bool { return fresh(s) && s.seq >= 50 }
	p.run(2 * time.Second)
	within(t, "the cells that have arrived", p.arrived(), 100, 100)
}

func TestAGapDoesNotStopTheCellsBehindIt(t *testing.T) {
	p := newPath()
	p.unwritten, p.lose = 1000, func(s sending) bool { return fresh(s) && s.seq == 0 }
	p.from.send.window.cells = 40
	p.queues = [split.Legs]time.Duration{150 * ms, 150 * ms, 150 * ms, 150 * ms} // at which the window stays as it is
	within(t, "the cells sent before the timeout", p.run(420*ms).count(fresh), 65, 130)
}

func TestTheCellThatHoldsUpAllOthersPassesBulk(t *testing.T) {
	for _, jammed := range []int{0, split.Legs} {
		p := newPath()
		p.jam(jammed)
		p.unwritten, p.lose = 100, func(s sending) bool { return fresh(s) && s.seq == 0 }
		p.run(10 * ms)
		p.noRoom = true
		within(t, "the cells resent as chat", p.run(6*time.Second).count(func(s sending) bool { return s.again && !s.bulk }), 1, 1)
	}
}

func TestATimeoutHalvesTheWindow(t *testing.T) {
	p := newPath()
	p.unwritten, p.lose = 10_000, anything
	p.run(600 * ms)
	within(t, "the window", int(p.from.send.window.cells), 100, 128)
}

func TestChatIntoASilenceBacksOffAndTriesTheLegsInTurn(t *testing.T) {
	for name, send := range map[string]func(*path){"a message": (*path).say, "a renewal": func(p *path) { p.from.Renew() }} {
		p := newPath()
		p.lose = anything
		send(p)
		sent := p.run(time.Minute)
		within(t, name+": all frames", len(sent), 8, 12)
		within(t, name+": those on several legs", sent.count(func(s sending) bool { return len(s.slots) > 1 }), 0, 0)
		tried := map[int]bool{}
		for _, s := range sent[:split.Legs] {
			tried[s.slots[0]] = true
		}
		within(t, name+": the legs of the first four", len(tried), split.Legs, split.Legs)
		within(t, name+": the suspects", p.suspects(), 0, 0)
		p.lose = nil
		p.run(10 * time.Second)
		within(t, name+": the silence afterwards", int(p.from.silence(p.now)), 0, 0)
	}
}

func TestPingsGrowRarerAsThePathGrowsSlower(t *testing.T) {
	for queue, most := range map[time.Duration]int{0: 33, time.Second: 9, 5 * time.Second: 5} {
		p, pings := newPath(), 0
		for slot := range p.queues {
			p.queues[slot] = queue
		}
		for second := range 40 {
			for range 10 {
				p.from.Ping()
				p.to.Ping()
				if sent := p.run(100 * ms); second >= 10 {
					pings += sent.count(ping)
				}
			}
		}
		within(t, "the pings in 30 s", pings, most/2, most)
	}
}

func TestASuddenQueueCostsOneCellATimeoutAndBlamesNoLeg(t *testing.T) {
	for _, cells := range []int{1, 100} {
		p := newPath()
		p.queues = [split.Legs]time.Duration{3 * time.Second, 3 * time.Second, 3 * time.Second, 3 * time.Second}
		p.unwritten = cells
		sent := p.run(20 * time.Second)
		within(t, "the cells resent", sent.count(resent), 1, 3)
		within(t, "the pings", sent.count(ping), 0, 0)
		within(t, "the suspects", p.suspects(), 0, 0)
	}
}

func TestANodeWhoseStreamsAreAllLateGuessesLittle(t *testing.T) {
	const streams = 1000
	memory := Memory{Cells: &cell.Pool{Limit: 1 << 20}}
	all := make([]Stream, streams)
	runAt := func(now clock.Time) {
		for i := range all {
			for c := all[i].Next(now, true); c != nil; c = all[i].Next(now, true) {
				memory.Cells.Free(c)
			}
		}
	}
	for i := range all {
		all[i].Init(&memory, time.Second)
		all[i].Write(time.Second, make([]byte, 300))
	}
	for now := time.Second; now < 20*time.Second; now += 100 * ms {
		if runAt(now); now == 6*time.Second {
			within(t, "the cells resent within 5 s", int(memory.Resent), 1, streams/5)
		}
	}
	within(t, "those within 19 s", int(memory.Resent), streams, 3*streams)
}

func TestALegThatLosesAMessageIsTestedAFewTimes(t *testing.T) {
	p, dead := newPath(), -1
	p.say()
	p.lose = func(s sending) bool {
		if dead < 0 {
			dead = s.slots[0]
			p.queues[dead] = time.Hour
		}
		return false
	}
	sent := p.run(5 * time.Minute)
	within(t, "the tests", sent.count(func(s sending) bool { return ping(s) && s.size > shortFrame }), maxTests, maxTests)
	if p.suspects() != 1 || p.from.SuspectSince(dead) == 0 {
		t.Errorf("%d legs are suspect", p.suspects())
	}
}

func TestAFrameTakesAdditionsInItsPadding(t *testing.T) {
	p := newPath()
	p.from.Write(p.now, []byte("hello"))
	c := p.from.Next(p.now, true)
	copy(c.Body()[c.Len()-9:], "something")
	got := make([]byte, 100)
	if !p.to.Receive(p.now, c, 0, true) || string(got[:p.to.Read(p.now, got)]) != "hello" {
		t.Errorf("the stream read %q", got)
	}
}

func TestALegThatWasOnlySlowIsPardoned(t *testing.T) {
	p := newPath()
	p.queues = [split.Legs]time.Duration{time.Second, time.Second, time.Second, time.Second}
	p.say()
	p.run(5 * time.Second)
	if slices.ContainsFunc(p.from.legs.each[:], func(l leg) bool { return l.penaltyEnds > p.now }) {
		t.Error("chat still avoids it")
	}
}

func TestAQuickLegDoesNotHideASlowOneFromTheTimeout(t *testing.T) {
	p := newPath()
	p.queues[0] = 400 * ms
	p.from.Ping()
	p.run(800 * ms)
	p.say() // which takes a quick leg
	p.run(400 * ms)
	within(t, "the timeout in ms", int(p.from.timeout().Milliseconds()), 850, 1200)
}

func TestASlowTransferIsBulk(t *testing.T) {
	isBulk := func(s sending) bool { return s.bulk }
	p := newPath()
	for range 60 {
		p.from.Write(p.now, make([]byte, MaxSegment))
		p.run(200 * ms)
	}
	within(t, "of a run of full writes, the cells that went as bulk", sendings(p.sent).count(isBulk), 40, 50)

	p = newPath()
	p.to.Mark()
	p.run(100 * ms)
	p.noRoom = true
	for range 150 {
		p.say()
		p.run(20 * ms)
	}
	p.noRoom = false
	within(t, "of a backlog of short writes", p.run(10*ms).count(isBulk), 20, 30)
}

func TestALegThatWasOnlyLateIsNotTested(t *testing.T) {
	p := newPath()
	p.queues = [split.Legs]time.Duration{420 * ms, 420 * ms, 420 * ms, 420 * ms}
	p.say()
	sent := p.run(3 * time.Second)
	within(t, "the copies of the message", len(sent)-sent.count(fresh)-sent.count(ping), 1, 2)
	within(t, "the pings", sent.count(ping), 0, 0)
}

func TestAStreamIsReadInTheClassThatItCameIn(t *testing.T) {
	p := newPath()
	p.unwritten = 100
	p.run(3 * time.Second)
	bulk := p.to.ReadsBulk()
	p.say()
	p.run(time.Second)
	if !bulk || p.to.ReadsBulk() {
		t.Errorf("a transfer is bulk: %v; a message: %v", bulk, p.to.ReadsBulk())
	}
}

func TestNewLegsCarryAConversationsBacklogAtOnce(t *testing.T) {
	p := newPath()
	p.lose = func(sending) bool { return true }
	p.from.Write(p.now, make([]byte, 3*MaxSegment))
	p.run(2 * time.Second)
	p.from.Write(p.now, make([]byte, 7*MaxSegment))
	p.lose = nil
	p.from.Rewind()
	within(t, "the cells in the first flight", len(p.run(10*ms)), 10, 10)
}

package client

import (
	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/base/silence"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/transport/cell"
)

// test is one leg to a silent circuit's exit, through the user's other entry. The exit answers it
// and sends nothing else on it. It races the circuit's own legs, which were there first, so it wins
// only if the delay lies at their entry.
type test struct {
	leg
	conn      *Conn
	guard     *guard
	id        uint32
	slot      int
	withdraws bool // it is a withdrawal instead
}

// newTest takes the middles in turn. The first passes by the fastest, which may be the circuit's only one.
func (c *Conn) newTest(g *guard, now clock.Time) *test {
	c.tests++
	t := &test{conn: c, guard: g, id: g.nextID(), slot: len(c.path.Legs) - 1 - c.tests%len(c.path.Legs)}
	t.generation, t.since = c.newestGeneration()+1, now
	return t
}

func (t *test) end() {
	if t.conn.test == t {
		t.conn.test = nil
	}
	if t.guard.tests[t.id] != nil {
		delete(t.guard.tests, t.id)
		t.guard.destroy(t.id)
	}
}

// startTest replaces the last test, with the next middle. Without another entry that it may use,
// it goes through the circuit's own, which mends a build that was lost on the way.
// Nobody waits for a spare or an aborted circuit, so neither is a reason to show the user to another entry.
func (c *Conn) startTest(now clock.Time) {
	c.dropTest()
	if c.session == nil || c.spare() || c.aborted || c.client.endpoint.Overloaded() {
		return
	}
	if c.clearingNetwork(now); c.monitor.proof.pending() && !c.pinned {
		c.monitor.TryAt = c.monitor.proof.dueAt
		return
	}
	c.user.visit.second = c.user.visit.second || c.monitor.proof.holds && !c.pinned && !c.guard.troubled()
	g, err := c.user.entry(c.client.directory.Current(), c.guard.ID)
	if err != nil || c.pinned || !c.mayEnter(g) {
		g = c.guard
	}
	if g == c.guard && c.count(joined) > 0 || c.waitsForOwnLine(g, now) {
		return
	}
	if t := c.newTest(g, now); len(g.tests) < urgentLegs && c.sendExtend(g, t.id, &t.leg, t.slot, t) {
		c.test, g.tests[t.id] = t, t
		c.noteEntry(g)
		g.wakeBy(now + entryPoll)
	}
}

// waitsForOwnLine reports whether the links to the circuit's entry and to another are both crowded, which neither entry can feign alone.
// A test would pass the crowd, and so always win, and each move would take the line from the circuits that stay.
// Those that have not heard their exits for long are tested all the same, a few at a time.
func (c *Conn) waitsForOwnLine(other *guard, now clock.Time) bool {
	const longSilence, fewRequests = onion.Lease / 3, 4
	itsTurn := now-c.Stream.HeardAt() > longSilence && len(other.tests)+other.askedLegs < fewRequests
	return c.built() && c.guard.crowded() && other.crowded() && !itsTurn
}

func (c *Conn) dropTest() {
	if c.test != nil {
		c.test.end()
	}
}

// receiveTest takes a cell of the circuit's test, or of a withdrawal.
func (c *Conn) receiveTest(t *test, in *cell.Cell) {
	defer c.Update()
	defer c.client.endpoint.Cells.Free(in)
	if in.Kind == cell.Destroy || in.Kind == cell.LegDown || in.Len() == 0 {
		t.end()
		return
	}
	if in.Strip(1); in.Kind != cell.Created {
		t.keep(in, false)
	} else if verdict, secrets, err := t.pending.Open(in.Body()); err == nil && verdict.Code == reason.None {
		t.opener = new(onion.NewOpener(secrets.Backward))
	}
	for t.opener != nil && len(t.overtakers) > 0 && t.guard.tests[t.id] == t {
		c.onTestSealed(t, &t.takeOvertaker(0).Cell)
	}
}

// onTestSealed handles what a test's middle has sealed.
func (c *Conn) onTestSealed(t *test, in *cell.Cell) {
	_, sealed := t.opener.Open(in)
	if sealed && t.withdraws {
		c.onWithdrawal(in)
		return
	}
	forgotten := in.Kind == cell.Notice && in.Len() == 1 && reason.Code(in.Body()[0]) == reason.Expired
	if !sealed || in.Kind != cell.Joined && !forgotten {
		return
	}
	// The exit can be reached this way, and the circuit's own legs have had their chance.
	if t.guard != c.guard {
		c.passOver(c.guard)
	}
	c.monitor.move(c.client.endpoint.Now())
	if forgotten || c.built() || c.openReply(in.Body()) {
		c.moveTo(t.guard)
	}
}

func (c *Conn) mayEnter(g *guard) bool {
	return c.path.MayEnter(c.client.directory.Current(), &g.relay)
}

// noteEntry keeps an entry that has seen the circuit from ever being one of its middles, or its term's.
func (c *Conn) noteEntry(g *guard) {
	c.path.FormerEntries.Add(&g.relay)
	if c.term != nil {
		c.term.Entered(&g.relay)
	}
}

// moveTo sets up the circuit's legs afresh at an entry. Entries hold no circuit key, so the
// stream carries on. Nothing is drawn, so an entry gains nothing by making a circuit move.
func (c *Conn) moveTo(g *guard) {
	if g.connect() != nil {
		return
	}
	now := c.client.endpoint.Now()
	if g != c.guard {
		c.client.logger.Debug("a circuit has moved to another entry")
		c.moves++
		c.noteEntry(c.guard)
		c.noteEntry(g)
		c.monitor.proof.restart()
	}
	c.dropTest()
	if l := c.guard.link; l != nil && l.ChatBacklog(c.queue) > silence.Slowest {
		l.DropChat(c.queue) // or each move would hold up the circuits that stay, until they moved too
	}
	c.leaveEntry()
	c.guard, c.path.Entry = g, g.relay
	c.joinEntry()
	c.resetLegs(now)
	c.monitor.move(now)
	c.buildLegs(now)
	c.Update()
}

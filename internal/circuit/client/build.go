package client

import (
	"slices"
	"strings"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

type legState uint8

const (
	down    legState = iota // until retryAt
	asked                   // of the entry
	created                 // at the middle
	joined                  // to the exit
)

type leg struct {
	state      legState
	generation uint16
	moved      bool        // its next Join is the first through an entry that lacks the circuit
	failures   int         // in a row
	why        reason.Code // of the last one
	since      clock.Time
	retryAt    clock.Time
	warnedAt   clock.Time // when its middle last said that the exit does not answer it
	vouchedAt  clock.Time // when it last said instead that the exit is only slow
	pending    onion.Pending
	opener     *onion.Opener
}

// listed returns a relay as the newest consensus has it, whose keys may have changed.
func (c *Client) listed(r *consensus.Relay) *consensus.Relay {
	if newer := c.directory.Lookup(r.ID); newer != nil {
		return newer
	}
	return r
}

// start begins an attempt, on the term's path under the consensus now in force. All
// legs are built at once, in one pass.
func (c *Conn) start(now clock.Time) {
	doc := c.client.directory.Current()
	if len(c.address) > onion.MaxDestination {
		c.fail(reason.NotAllowed)
		return
	}
	if c.session != nil && c.choose(doc) != nil {
		c.fail(reason.NoPath)
		return
	}
	exit := c.client.listed(&c.path.Exit)
	named := onion.EpochForExit(doc, c.client.directory.Now(), c.client.random.Float64())
	request := onion.Request{Epoch: named, Destination: c.address, Short: allShort(doc.Destinations)}
	request.Persist = c.impatient && c.term != nil && c.term.Retries(exit.ID) // one build then outlasts an inbox's restart
	build, err := onion.Start(exit.ID, exit.OnionKey, request)
	if err != nil || c.guard.connect() != nil {
		c.fail(reason.NoPath)
		return
	}
	c.attempt = attempt{epoch: doc.Epoch, startedAt: time.Now(), build: build}
	c.pingAt, c.excusedAt = clock.Never, now
	c.user.waiting = without(c.user.waiting, c)
	c.joinEntry()
	c.buildLegs(now)
}

// allShort reports whether a network's patterns match only short destinations. An address has at most 47 bytes.
func allShort(patterns []string) bool {
	const spelling = len(".65535") // a final dot, and any port
	return !slices.ContainsFunc(patterns, func(pattern string) bool {
		return strings.HasPrefix(pattern, "*") || len(pattern)+spelling > onion.ShortDestination
	})
}

func (c *Conn) joinEntry() {
	c.id, c.queue = c.guard.nextID(), &link.Queue{Source: c}
	c.guard.circuits[c.id] = c
	c.guard.wakeBy(c.client.endpoint.Now() + failoverPeriod)
}

func (c *Conn) leaveEntry() {
	e, g := c.client.endpoint, c.guard
	e.Discard(c.queue)
	delete(g.circuits, c.id)
	if g.link != nil {
		g.link.Send(e.Cells.New(cell.Destroy, c.id).Append(byte(reason.Closed)))
	}
}

// detach ends the attempt.
func (c *Conn) detach() {
	if c.build != nil {
		c.build = nil
		c.leaveEntry()
	}
}

func (c *Conn) built() bool { return c.build != nil && !c.build.Exit.Waiting() }

func (c *Conn) hasLeg() bool { return c.count(asked) > 0 }

// count returns how many legs have come at least as far as state.
func (c *Conn) count(state legState) (n int) {
	for slot := range c.path.Legs {
		if c.legs[slot].state >= state {
			n++
		}
	}
	return n
}

// outdated reports whether the attempt's path and Request are of an epoch that has
// ended before the exit took them.
func (c *Conn) outdated() bool { return !c.built() && c.epoch != c.client.directory.Current().Epoch }

// buildLegs asks the entry for the legs that are due.
func (c *Conn) buildLegs(now clock.Time) {
	if c.outdated() {
		return
	}
	stranded := !c.hasLeg()
	for slot := range slices.Backward(c.path.Legs) {
		if l := &c.legs[slot]; l.state == down && now >= l.retryAt && (!c.tentative || !c.hasLeg()) && c.guard.connect() == nil {
			c.extend(slot, now)
		}
	}
	if stranded && c.hasLeg() {
		c.Stream.Rewind()
		if c.built() {
			c.Stream.Ping()
		}
	}
}

func (c *Conn) extend(slot int, now clock.Time) {
	doc, l, drawn := c.client.directory.Current(), &c.legs[slot], &c.path.Legs[slot]
	if drawn.Middle.ID == (keys.ID{}) {
		l.retryAt = clock.Never
		return
	}
	middle := doc.Lookup(drawn.Middle.ID)
	if c.session != nil && (middle == nil || middle.MiddleWeight == 0 || middle.Related(&c.guard.relay)) && !c.replaceMiddle(slot, path.Ineligible) {
		c.loseLeg(slot, onion.Verdict{Code: reason.Unknown})
		return
	}
	l.generation++
	middle, name := c.client.listed(&drawn.Middle), onion.Leg{Slot: uint8(slot), Generation: l.generation}
	request := onion.Extend{Leg: name, Share: drawn.Share, Again: c.built(), Epoch: doc.Epoch, Middle: middle.ID}
	terms := onion.Terms{Epoch: doc.Epoch, Watch: slot == len(c.path.Legs)-1}
	var err error
	request.Create, l.pending, err = c.build.Create(middle.ID, middle.OnionKey, terms, onion.Join{Leg: name, Share: drawn.Share, Again: c.built(), Moved: l.moved})
	if err != nil {
		c.loseLeg(slot, onion.Verdict{Code: reason.NoPath})
		return
	}
	l.state, l.since, l.moved = asked, now, false
	c.Stream.ForgetLeg(slot)
	c.guard.link.Send(c.client.endpoint.Cells.New(cell.Extend, c.id).Append(request.Encode()...))
}

// receive takes a cell from the entry.
func (c *Conn) receive(in *cell.Cell) {
	cells := &c.client.endpoint.Cells
	if in.Kind == cell.Destroy || in.Len() == 0 {
		// Before any answer, it may only mean that a cell overtook the build.
		cells.Free(in)
		if c.count(created) > 0 {
			c.loseEntry()
		}
		return
	}
	label := in.Strip(1)[0]
	slot := onion.LabelSlot(label)
	l := &c.legs[slot]
	switch current := l.state != down && label == (onion.Leg{Slot: uint8(slot), Generation: l.generation}).Label(); {
	case !current:
	case in.Kind == cell.LegDown:
		c.onLegDown(slot, in.Body())
	case in.Kind == cell.Created:
		c.onCreated(slot, in.Body())
	case l.state >= created:
		_, first := l.opener.Open(in)
		if first && c.onSealed(slot, in) {
			return
		}
	}
	cells.Free(in)
	c.Update()
}

// onSealed handles what a middle has sealed, and reports whether it has kept the cell.
func (c *Conn) onSealed(slot int, in *cell.Cell) bool {
	switch {
	case in.Kind == cell.Notice && in.Len() == 1:
		c.onMiddleVerdict(slot, onion.Verdict{Code: reason.Code(in.Body()[0])})
	case in.Kind == cell.Joined:
		c.onJoined(slot, in.Body())
	case in.Kind == cell.Data && c.built():
		authentic, first := c.opener.Open(in)
		if authentic {
			c.legs[slot].state, c.legs[slot].failures = joined, 0
			c.receiveFrame(in, slot, first)
			return true
		}
	}
	return false
}

func (c *Conn) receiveFrame(in *cell.Cell, slot int, first bool) {
	if c.closing.at == 0 {
		c.answerable = c.guard
	}
	now, bulk, unacknowledged := c.client.endpoint.Now(), in.Bulk, c.Stream.Unacknowledged()
	begun, readable := c.Stream.Begun(), c.Stream.Readable()
	c.Receive(in, slot, first)
	if c.term != nil && !begun && c.Stream.Begun() {
		c.term.Reached(c.path.Exit.ID)
	}
	if c.Stream.Unacknowledged() < unacknowledged {
		c.noteProgress(now)
	}
	if c.Stream.Readable() > readable {
		c.received, c.overdueAt = true, 0
	}
	if bulk && first {
		c.slowAt = now
	}
}

func (c *Conn) onLegDown(slot int, body []byte) {
	verdict, err := onion.ParseVerdict(body)
	if err == nil && verdict.Code == reason.Draining && c.count(created) == 0 {
		leaving := c.guard
		leaving.leavingUntil = c.client.endpoint.Now() + leavingPeriod
		leaving.failOver()
		if c.guard == leaving {
			c.fail(reason.Draining)
		}
		return
	}
	// An entry cannot speak for the exit.
	if err != nil || verdict.Code == reason.ExitLost || verdict.Code == reason.Expired || verdict.Code == reason.Draining {
		verdict = onion.Verdict{Code: reason.Reset}
	}
	c.loseLeg(slot, verdict)
}

func (c *Conn) onCreated(slot int, reply []byte) {
	l := &c.legs[slot]
	switch verdict, keys, err := l.pending.Open(reply); {
	case err != nil:
	case verdict.Code != reason.None:
		c.onMiddleVerdict(slot, verdict)
	default:
		l.state, l.opener = created, new(onion.NewOpener(keys.Backward))
	}
}

// onMiddleVerdict takes what a middle has sealed about its leg.
func (c *Conn) onMiddleVerdict(slot int, verdict onion.Verdict) {
	switch verdict.Code {
	case reason.ExitSlow:
		c.loadedAt = c.client.endpoint.Now()
		c.legs[slot].vouchedAt = c.loadedAt
	case reason.ExitLate, reason.ExitSilent:
		c.doubtExit(slot, verdict.Code)
	case reason.ExitLost:
		c.doubtExit(slot, verdict.Code)
		fallthrough
	default:
		c.loseLeg(slot, verdict)
	}
}

func (c *Conn) onJoined(slot int, reply []byte) {
	now := c.client.endpoint.Now()
	if !c.built() {
		verdict, keys, err := c.build.Exit.Open(reply)
		if err != nil {
			return
		}
		c.answerable, c.refusedAt = c.guard, now
		c.score(func(t *path.Term, now time.Time, _ *path.Score) { t.Begin(now) })
		if !verdict.Early && c.sentData && c.age() > min(verdict.Uptime, onion.ExitMemory) {
			c.fail(reason.ExitLost) // it may have forgotten the data, and sending again might deliver twice
			return
		}
		if verdict.Code != reason.None {
			c.refused(now, verdict)
			return
		}
		c.build.Inner, c.opener = onion.NewSealer(keys.Forward), onion.NewOpener(keys.Backward)
		c.excusedAt, c.accepted, c.refusedAt = now, true, 0
		c.score(func(t *path.Term, now time.Time, score *path.Score) { t.Worked(c.path.Exit.ID, now, score) })
		if !verdict.Early || c.tentative {
			c.tentative = false
			c.Stream.Rewind()
			c.Stream.Ping()
			c.reviewBy(now)
		}
	}
	l := &c.legs[slot]
	l.state, l.why = joined, reason.None
	c.Stream.Joined(slot)
	c.surveyFrom = now + surveyDelay
	c.pingAt = min(c.pingAt, now+c.client.jitter(renewal))
	c.reviewBy(c.pingAt)
}

// refused handles the exit's own refusal. Nothing has reached the destination, so
// the circuit can start again with all that was written.
func (c *Conn) refused(now clock.Time, verdict onion.Verdict) {
	c.detach()
	c.restarts++
	c.user.waiting = append(c.user.waiting, c)
	c.refusal, c.restartAt = reason.Error{Code: verdict.Code, RetryAfter: verdict.RetryAfter}, now+c.backoff(c.restarts, verdict)
	switch verdict.Code {
	case reason.StaleEpoch:
		c.client.catchUp(verdict.Header)
	case reason.Draining:
		c.giveUpExit(path.Witnessed)
	case reason.Overloaded:
		c.tentative = true
		if c.term != nil {
			c.term.tentativeUntil = now + patience
			c.term.Overloaded(c.client.directory.Now())
		}
	default:
		c.restartAt = clock.Never
	}
	if c.restartAt > c.dialledAt+buildPatience {
		c.Fail(&c.refusal)
	}
	c.reviewBy(c.restartAt)
}

// backoff is the wait after a number of failures in a row.
func (c *Conn) backoff(failures int, verdict onion.Verdict) time.Duration {
	const first, most = 100 * time.Millisecond, 20 * time.Second
	return c.client.jitter(min(max(first, verdict.RetryAfter)<<min(failures-1, 10), max(most, verdict.RetryAfter)))
}

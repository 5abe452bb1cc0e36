package client

import (
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/directory/consensus"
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
	failures   int         // in a row
	why        reason.Code // of the last one
	since      clock.Time
	retryAt    clock.Time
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

// start begins an attempt. All legs are built at once, in one pass.
func (c *Conn) start(now clock.Time) {
	directory, exit := c.client.directory, c.client.listed(&c.path.Exit)
	c.attempt = attempt{id: c.guard.nextID(), epoch: directory.Current().Epoch, startedAt: now}
	build, err := onion.Start(exit.ID, exit.OnionKey, onion.Request{Epoch: c.epoch, Time: directory.Now(), Destination: c.address})
	if err != nil || c.guard.connect() != nil {
		c.fail(reason.NoPath)
		return
	}
	c.build, c.queue, c.pingAt, c.excusedAt = build, &link.Queue{Source: c}, clock.Never, now
	c.guard.circuits[c.id] = c
	delete(c.guard.user.waiting, c)
	c.guard.keepAlive()
	c.buildLegs(now)
}

// detach ends the attempt at the entry.
func (c *Conn) detach() {
	if c.build == nil {
		return
	}
	e, g := c.client.endpoint, c.guard
	e.Discard(c.queue)
	c.build = nil
	delete(g.circuits, c.id)
	if g.keepAlive(); g.link != nil {
		g.link.Send(e.Cells.New(cell.Destroy, c.id).Append(byte(reason.Closed)))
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

// buildLegs asks the entry for the legs that are due.
func (c *Conn) buildLegs(now clock.Time) {
	stranded := !c.hasLeg()
	for slot, drawn := range slices.Backward(c.path.Legs) {
		l := &c.legs[slot]
		if l.state != down || c.wary && c.hasLeg() || now < l.retryAt || c.guard.connect() != nil {
			continue
		}
		l.generation++
		middle, name := c.client.listed(&drawn.Middle), onion.Leg{Slot: uint8(slot), Generation: l.generation}
		request := onion.Extend{Leg: name, Share: drawn.Share, Epoch: c.client.directory.Current().Epoch, Middle: middle.ID}
		var err error
		request.Create, l.pending, err = c.build.Create(middle.ID, middle.OnionKey, request.Epoch, onion.Join{Leg: name, Share: drawn.Share, Again: c.built()})
		if err != nil {
			c.loseLeg(slot, onion.Verdict{Code: reason.NoPath})
			continue
		}
		l.state, l.since = asked, now
		c.Stream.ForgetLeg(slot)
		c.guard.link.Send(c.client.endpoint.Cells.New(cell.Extend, c.id).Append(request.Encode()...))
	}
	if stranded && c.hasLeg() {
		if c.Stream.Rewind(); c.built() {
			c.Stream.Ping()
		}
	}
}

// receive takes a cell from the entry.
func (c *Conn) receive(in *cell.Cell) {
	cells := &c.client.endpoint.Cells
	if in.Kind == cell.Destroy || in.Len() == 0 {
		// Before any answer, it may only mean that a cell overtook the build.
		if cells.Free(in); c.count(created) > 0 {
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
		if _, first := l.opener.Open(in); first && c.onSealed(slot, in) {
			return
		}
	}
	cells.Free(in)
	c.Stir()
}

// onSealed handles what a middle has sealed, and reports whether it has kept the cell.
func (c *Conn) onSealed(slot int, in *cell.Cell) bool {
	switch {
	case in.Kind == cell.Notice && in.Len() == 1:
		if code := reason.Code(in.Body()[0]); code == reason.ExitQuiet {
			c.warnedAt = c.client.endpoint.Now()
		} else {
			c.loseLeg(slot, onion.Verdict{Code: code})
		}
	case in.Kind == cell.Joined:
		c.onJoined(slot, in.Body())
	case in.Kind == cell.Data && c.built():
		if authentic, first := c.opener.Open(in); authentic {
			c.legs[slot].state, c.legs[slot].failures = joined, 0
			if c.impatient && in.Bulk { // nothing else would show that a download's exit has died
				c.pingAt = c.client.endpoint.Now() + downloadGap
				c.reviewBy(c.pingAt)
			}
			c.Receive(in, slot, first)
			return true
		}
	}
	return false
}

func (c *Conn) onLegDown(slot int, body []byte) {
	verdict, err := onion.ParseVerdict(body)
	if err == nil && verdict.Code == reason.Draining && c.count(created) == 0 {
		c.guard.leavingUntil = c.client.endpoint.Now() + downPeriod
		c.fail(reason.Draining)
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
		c.loseLeg(slot, verdict)
	default:
		l.state, l.opener = created, new(onion.NewOpener(keys.Backward))
	}
}

func (c *Conn) onJoined(slot int, reply []byte) {
	const surveyDelay = 400 * time.Millisecond // for the other legs to join
	now := c.client.endpoint.Now()
	if !c.built() {
		verdict, keys, err := c.build.Exit.Open(reply)
		if err != nil {
			return
		}
		if !verdict.Early && verdict.Uptime < now-c.startedAt && c.Stream.Unacknowledged() > 0 {
			c.fail(reason.ExitLost) // it has restarted, and sending again might deliver twice
			return
		}
		if verdict.Code != reason.None {
			c.refused(now, verdict)
			return
		}
		c.build.Inner, c.opener = onion.NewSealer(keys.Forward), onion.NewOpener(keys.Backward)
		if c.excusedAt = now; !verdict.Early || c.wary {
			c.wary = false
			c.Stream.Rewind()
			c.Stream.Ping()
			c.reviewBy(now)
		}
	}
	l := &c.legs[slot]
	l.state, l.why = joined, reason.None
	c.pingAt = min(c.pingAt, now+surveyDelay)
	c.reviewBy(c.pingAt)
}

// refused handles the exit's own refusal. Nothing has reached the destination, so
// the circuit can start again with all that was written.
func (c *Conn) refused(now clock.Time, verdict onion.Verdict) {
	c.detach()
	c.restarts++
	c.guard.user.waiting[c] = struct{}{}
	c.refusal, c.restartAt = reason.Error{Code: verdict.Code, RetryAfter: verdict.RetryAfter}, now+c.backoff(c.restarts, verdict)
	switch verdict.Code {
	case reason.StaleEpoch:
		c.client.catchUp(verdict.Header)
	case reason.Draining:
		c.blameExit()
	case reason.Overloaded:
		if c.wary = true; c.session != nil {
			c.session.waryUntil = now + patience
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

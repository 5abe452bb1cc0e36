package client

import (
	"context"
	"slices"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/onion"
	"lanternpost/internal/circuit/pipe"
	"lanternpost/internal/circuit/split"
	"lanternpost/internal/directory/path"
	"lanternpost/internal/transport/cell"
	"lanternpost/internal/transport/link"
)

// Conn is one circuit, as a net.Conn. Its bytes arrive once and in order, or it
// ends with a *reason.Error.
type Conn struct {
	pipe.Pipe
	client    *Client
	user      *User
	session   *Session // nil if the path is fixed, and then so is term
	term      *term
	guard     *guard
	path      path.Path
	address   string
	impatient bool
	dialledAt clock.Time
	lingering bool
	// tentative says that the exit has lately refused for load. Asking again then takes one
	// leg and carries no data, so that refusals do not fill the exit's link.
	tentative bool

	attempt
	refusal    reason.Error // the latest, while the circuit is not built
	refusedAt  clock.Time   // by the exit itself
	restartAt  clock.Time   // when a refused circuit starts again
	restarts   int
	reviewAt   clock.Time
	pingAt     clock.Time
	surveyFrom clock.Time // zero unless a leg has joined since the last ping
	// excusedAt is when the exit last had an excuse for silence: no way to reach it.
	excusedAt   clock.Time
	silentAt    clock.Time // when it last owed an answer for long, or could not be pinged, which is no one leg's fault
	loadedAt    clock.Time // when a relay on the path last said that it, or the exit, is short of room
	doubtedAt   clock.Time // when it was last pinged because a middle warned of it
	condemnedAt clock.Time // when a middle last said that it is silent or lost, and not just late

	// What the circuit's end is judged by.
	answerable *guard     // the entry that last brought a word from the exit, or else the first
	accepted   bool       // by the exit
	progressAt clock.Time // when the exit last acknowledged a cell
	// waitingSince is when the present wait for an acknowledgement began, and delayed sums the long ones before it.
	waitingSince clock.Time
	delayed      time.Duration
	slowAt       clock.Time // when the last of those ended, or a transfer moved
	received     bool       // any bytes
	overdueAt    clock.Time // when Slow was first asked since the last of them
	closing      closing
	excused      bool // the user was asleep or offline
}

// attempt is one handshake with the exit, and the legs that go with it.
type attempt struct {
	id        uint32
	epoch     uint64
	startedAt time.Time      // with both the monotonic and the wall clock
	build     *onion.Circuit // nil between attempts
	sentData  bool
	opener    onion.Opener
	legs      [onion.MaxLegs]leg
	queue     *link.Queue
}

// age is the attempt's, by whichever clock has run on: one stands still in sleep, and the other can be set back.
func (a *attempt) age() time.Duration {
	return max(time.Since(a.startedAt), time.Since(a.startedAt.Round(0)))
}

func (c *Conn) open() error {
	c.client = c.user.client
	e := c.client.endpoint
	c.dialledAt, c.progressAt = e.Now(), e.Now()
	c.tentative = c.term != nil && e.Now() < c.term.tentativeUntil
	c.Init(e, &c.client.memory, (*carrier)(c))
	c.start(e.Now())
	c.Update()
	return c.Pipe.Err()
}

func clonePath(p path.Path) path.Path {
	p.Legs = slices.Clone(p.Legs)
	return p
}

// Established returns once the exit has connected to the destination.
func (c *Conn) Established(ctx context.Context) error { return c.AwaitBegun(ctx) }

// Destination is the address that was dialled.
func (c *Conn) Destination() string { return c.address }

// Close implements net.Conn. What has been written is still delivered.
func (c *Conn) Close() error {
	c.client.locked(func() {
		if c.Pipe.Err() == nil && !c.lingering {
			c.lingering = true
			c.client.lingering++
			c.user.lingering++
		}
		c.noteClosing(c.client.endpoint.Now())
		c.CloseLocked()
	})
	return nil
}

// Abort closes the circuit at once, and resets the destination's connection.
func (c *Conn) Abort() {
	c.client.locked(func() {
		c.noteClosing(c.client.endpoint.Now())
		c.Pipe.Abort(reason.Reset)
		c.CloseLocked()
	})
}

// Err returns why the circuit has ended, or nil.
func (c *Conn) Err() (err error) {
	c.client.locked(func() { err = c.Pipe.Err() })
	return err
}

// Path returns the circuit's relays.
func (c *Conn) Path() (p path.Path) {
	c.client.locked(func() { p = clonePath(c.path) })
	return p
}

// Exit names the circuit's exit, and says whether the consensus offers its user no other.
func (c *Conn) Exit() (id keys.ID, only bool) {
	c.client.locked(func() {
		_, err := path.Draw(c.client.directory.Current(), c.path.Entry, c.client.random, c.path.Exit.ID)
		id, only = c.path.Exit.ID, err != nil
	})
	return id, only
}

// Epoch returns the epoch from whose weights the circuit was drawn.
func (c *Conn) Epoch() (epoch uint64) {
	c.client.locked(func() { epoch = c.epoch })
	return epoch
}

// LegStats describes one of a circuit's slots. The counts include earlier middles'.
type LegStats struct {
	Middle                   keys.ID
	Up                       bool
	CellsSent, CellsReceived uint64
	RoundTrip                time.Duration
}

// Legs describes the circuit's legs, slowest tier first.
func (c *Conn) Legs() (stats []LegStats) {
	c.client.locked(func() {
		for slot, l := range c.path.Legs {
			sent, received := c.Stream.LegCells(slot)
			stats = append(stats, LegStats{l.Middle.ID, c.legs[slot].state == joined, sent, received, c.Stream.LegRoundTrip(slot)})
		}
	})
	return stats
}

func (c *Conn) fail(why reason.Code) { c.Pipe.Abort(why) }

// carrier is the Conn as a pipe.Carrier.
type carrier Conn

// Room holds bulk back until the exit has accepted, since a refusal would waste it.
func (c *carrier) Room() bool {
	return (*Conn)(c).built() && c.guard.link != nil && c.queue.Len() < 2 && (*Conn)(c).hasLeg()
}

func (c *carrier) Carry(frame *cell.Cell) {
	cells := &c.client.endpoint.Cells
	if c.build == nil || c.guard.link == nil || !(*Conn)(c).hasLeg() || c.tentative {
		cells.Free(frame) // it is sent again with the next leg
		return
	}
	if !c.build.Inner.Seal(frame) || !c.build.Outer.Seal(frame) {
		cells.Free(frame)
		c.Fail(&reason.Error{Code: reason.Expired})
		return
	}
	copy(frame.Prepend(split.RouteSize), frame.Route[:])
	frame.Circuit, c.sentData = c.id, c.sentData || c.Stream.InFlight() > 0
	c.guard.link.Forward(c.queue, frame)
}

func (c *carrier) OnUpdate(now clock.Time) clock.Time {
	conn := (*Conn)(c)
	if c.Err() != nil {
		c.user.waiting = without(c.user.waiting, conn)
		conn.detach()
		conn.judge(now)
		if c.lingering {
			c.client.lingering--
			c.user.lingering--
		}
		return clock.Never
	}
	if c.waitingSince == 0 && c.Stream.InFlight() > 0 {
		c.waitingSince = now
	}
	if c.surveyFrom != 0 && (now >= c.surveyFrom && c.Stream.InFlight() > 0 || c.Stream.Far()) {
		c.pingAt = min(c.pingAt, now+surveyDelay)
		conn.reviewBy(c.pingAt)
	}
	if now >= c.reviewAt {
		conn.review(now)
	} else if c.Stream.Silence(now) > 0 || c.Stream.InFlight() > 0 || conn.doubtsLeg() {
		conn.reviewBy(now + 2*reviewPeriod)
	}
	return c.reviewAt
}

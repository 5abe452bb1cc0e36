package relay

import (
	"context"
	"time"

	"lanternpost/internal/base/clock"
	"lanternpost/internal/base/reason"
	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/circuit/pipe"
)

// A closed socket answers its peer's next write with a reset, which destroys what that peer has yet to read. So after
// its client's Close an exit discards the answer until the destination ends. One that ignores the end, or is in the
// midst of a download, gets a time and a number of bytes that grow with what it was sent.
const (
	leastEndWait, endWaitPerByte = 30 * time.Second, 10 * time.Millisecond
	leastAnswer, answerPerByte   = 256 << 10, 256
)

// jamPatience is how long a client that is blocked in a write may put off reading what came before a reset.
const jamPatience = 2 * time.Second

// endAt returns when the circuit has no more to do, and why. A reset follows what was read before it,
// unless the client will not read until its write has returned.
func (x *exitCircuit) endAt(now clock.Time) (clock.Time, reason.Code) {
	d, delivered := x.destination, x.Stream.Unacknowledged() == 0
	switch {
	case (d.broken || d.refused && d.downloaded) && delivered:
		return now, reason.Reset
	case d.uploaded && d.downloaded && delivered:
		return now, reason.Closed
	case !d.refused || !x.Stream.Jammed():
		d.jammedAt = 0
		return clock.Never, reason.None
	case d.jammedAt == 0:
		d.jammedAt = now
	}
	return d.jammedAt + jamPatience, reason.Reset
}

// hangUp follows the circuit's end. A stream that arrived whole is still written out.
func (x *exitCircuit) hangUp() {
	switch d := x.destination; {
	case !d.begun:
		x.disconnect()
	case d.conn == nil && d.cancel != nil && !x.Stream.Arrived():
		d.cancel()
	case d.conn == nil:
	case !x.Stream.Arrived() || x.Stream.Signalled() || d.closed || x.relay.ctx.Err() != nil:
		x.disconnect()
	default:
		d.stopWatch = context.AfterFunc(x.relay.ctx, func() { x.relay.locked(x.disconnect) })
		x.finish()
	}
}

// finish follows each step towards a connection's end. It closes it once neither direction has
// more to do, and otherwise gives the destination of an ended circuit its time for the next step.
func (x *exitCircuit) finish() {
	switch d := x.destination; {
	case x.Err() == nil:
		if d.uploaded && d.downloaded {
			d.interrupt(x.relay)
			x.Update()
		}
	case d.closed || d.refused || d.uploaded && (d.downloaded || x.Stream.ClosedBy() == reason.Reset):
		x.disconnect()
	case d.uploaded:
		wait := min(leastEndWait+time.Duration(min(d.taken, 1<<30))*endWaitPerByte, pipe.Linger)
		x.giveUpAfter(wait)
	default:
		x.giveUpAfter(pipe.Linger)
	}
}

func (x *exitCircuit) giveUpAfter(wait time.Duration) {
	d := x.destination
	if d.giveUp == nil {
		d.giveUp = time.AfterFunc(wait, func() { x.relay.locked(x.disconnect) })
	}
	d.giveUp.Reset(wait)
}

// discardAnswer orders the next read of what a destination writes after its circuit's end.
func (d *download) discardAnswer() {
	x := d.circuit
	if !d.discarding {
		d.discarding, d.unwanted = true, leastAnswer+answerPerByte*(d.taken+int64(x.Stream.Readable()*flow.MaxSegment))
		d.buffer.release()
	}
	if !d.closed && d.err == nil && d.unwanted > 0 {
		d.orders <- order{room: d.buffer.upTo(flow.MaxSegment)}
		return
	}
	d.downloaded = true
	d.stop()
	x.finish()
}

// disconnect ends the circuit's last connection.
func (x *exitCircuit) disconnect() {
	d := x.destination
	if x.released {
		return
	}
	x.released = true
	d.interrupt(x.relay)
	if d.stopWatch != nil {
		d.stopWatch()
	}
	if d.giveUp != nil {
		d.giveUp.Stop()
	}
	x.starter.circuits--
	x.relay.streams--
	x.CloseLocked()
}

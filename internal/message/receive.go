package message

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// These take the frames that mean the same to a stream and to a transfer.

func (c *connection) read(from io.Reader) error {
	for {
		kind, body, err := ReadFrame(from, func(int) error {
			c.channel.mu.Lock()
			defer c.channel.mu.Unlock()
			c.obey(c.monitor.arriving(c.see()), nil)
			c.channel.midFrame = true
			return nil
		})
		if err == nil {
			err = c.handle(kind, body)
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) handle(kind Kind, body []byte) (err error) {
	ch := c.channel
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.ctx.Err() != nil {
		return context.Cause(ch.ctx)
	}
	if ch.midFrame = false; !c.welcomed { // a refusal or a receipt may come first
		c.followKey()
	}
	if !c.marked && (kind == KindWelcome || kind == KindReceipt || kind == KindAnswer) { // nothing would tell of a loss
		return ch.endOnOldInbox()
	}
	switch kind {
	case KindTally:
		c.tally, _, err = Decode[Tally](body)
	case KindMark:
		err = c.onMark(body)
	case KindWelcome:
		err = c.onWelcome(body)
	case KindRefusal:
		return c.onRefusal(body)
	case KindMasthead:
		err = c.onMasthead(body)
	case KindPong:
		ch.noteSpares(body)
	case KindArriving:
		c.monitor.meter.arrived = min(c.monitor.meter.arrived+ArrivalStep, int64(c.circuit.Carried()))
	default:
		if kind.Known() {
			err = ch.cargo.handle(c, kind, body)
		}
	}
	c.noteMastheadCurrent(kind)
	c.obey(c.monitor.heard(c.see(), shortened(ch.route.KeepAlive)), nil)
	ch.doze()
	ch.announce()
	return err
}

// errOldInbox ends a stream whose inbox would save a text twice, or could not say what it has lost.
var errOldInbox = fmt.Errorf("%w: its operator must upgrade it", ErrVersion)

func (ch *channel) endOnOldInbox() error {
	ch.end(errOldInbox, nil)
	return errOldInbox
}

func outOfPlace(kind Kind) error { return fmt.Errorf("%w: frame of kind %d", ErrProtocol, kind) }

func (c *connection) onMark(body []byte) error {
	mark, err := ParseReplacement(body)
	if err != nil {
		return err
	}
	c.mark, c.marked, c.shown = mark.Newest, true, fitted(c.shown.Replace(mark.Checked, mark.Newest), 2*MaxMarks)
	c.channel.state.replaceMarks(mark.Checked, SetOf(mark.Newest), c.tally)
	return nil
}

func (c *connection) onWelcome(body []byte) error {
	ch := c.channel
	welcome, additions, err := DecodeWithAdditions[Welcome](body)
	if err != nil {
		return err
	} else if additions.Get(tagNames) == nil {
		return ch.endOnOldInbox()
	}
	if !c.welcomed {
		c.follow(additions)
		if c.welcomed, c.monitor.askedAt = true, (time.Time{}); c.welcoming != nil {
			close(c.welcoming)
		}
	}
	ch.noteSetbacks(additions)
	ch.welcome, ch.trouble, ch.state.Expires, ch.state.Work = &welcome, nil, welcome.Expires, 0
	return ch.cargo.handle(c, KindWelcome, nil)
}

func (c *connection) onRefusal(body []byte) error {
	ch := c.channel
	refusal, additions, err := DecodeWithAdditions[Refusal](body)
	if err != nil {
		return err
	}
	// A refusal may be all that the stream hears before the old place goes. It does not show that the new one works.
	if to := moveTo(additions); !c.welcomed && to != "" && to != ch.state.Inbox.HostPort {
		c.followAddress(to)
	}
	switch refusal.Code {
	case ErrFenced:
		if ch.heardFences, _, err = Decode[uint64](additions.Get(TagFence)); err != nil {
			return err
		} else if !c.repeats {
			ch.cargo.reassign(c, nil) // no copy is on its way
		}
	case ErrStranger:
		ch.noteSetbacks(additions)
	case ErrMoved:
		ch.places.noteMove(hostPorts(additions.Get(TagPlaces)))
	case ErrWork:
		challenge, _, err := Decode[Challenge](additions.Get(TagChallenge))
		if err != nil || challenge.Bits > MaxWorkBits {
			return fmt.Errorf("%w: a challenge that cannot be met", ErrProtocol)
		}
		ch.challenge = &challenge
		ch.cargo.reassign(c, nil) // no copy is on its way
	}
	cause := ch.cargo.onRefusal(c, refusal, additions)
	if !c.speaksForAll(refusal.Code) {
		ch.cargo.reassign(c, new(connection))
	}
	if code, _ := errors.AsType[Code](cause); code.Temporary() {
		return code
	}
	ch.end(cause, c)
	return refusal.Code
}

// speaksForAll reports whether a refusal covers every copy that the connection has sent. The exit may have shown an
// early one to the inbox before a restart, and only two refusals say that the store looked for the message and lacked it.
func (c *connection) speaksForAll(refusal Code) bool {
	return !c.repeats || refusal == ErrQuota || refusal == ErrForked
}

package sourceside

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lanternpost/internal/message"
)

// These take the frames that mean the same to a stream and to a transfer.

func (c *connection) read(from io.Reader) error {
	for {
		kind, body, err := message.ReadFrame(from, func(int) error {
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

func (c *connection) handle(kind message.Kind, body []byte) (err error) {
	ch := c.channel
	ch.mu.Lock()
	defer ch.mu.Unlock()
	if ch.ctx.Err() != nil {
		return context.Cause(ch.ctx)
	}
	if ch.midFrame = false; !c.welcomed { // a refusal or a receipt may come first
		c.followKey()
	}
	if !c.marked && (kind == message.KindWelcome || kind == message.KindReceipt || kind == message.KindAnswer) { // nothing would tell of a loss
		ch.end(message.ErrVersion, nil)
		return message.ErrVersion
	}
	switch kind {
	case message.KindTally:
		err = c.heard.onTally(body)
	case message.KindMark:
		err = c.onMark(body)
	case message.KindWelcome:
		err = c.onWelcome(body)
	case message.KindRefusal:
		return c.onRefusal(body)
	case message.KindPong:
		ch.noteSpares(body)
	case message.KindArriving:
		c.monitor.meter.arrived = min(c.monitor.meter.arrived+message.ArrivalStep, int64(c.circuit.Carried()))
	default:
		if kind.Known() {
			err = ch.cargo.handle(c, kind, body)
		}
	}
	c.obey(c.monitor.heard(c.see(), shortened(ch.route.KeepAlive)), nil)
	ch.doze()
	ch.announce()
	return err
}

func outOfPlace(kind message.Kind) error {
	return fmt.Errorf("%w: frame of kind %d", message.ErrProtocol, kind)
}

// heardMark is a connection's latest mark, with what its tallies and receipts say of that.
type heardMark struct {
	message.Standing
	bare bool // the inbox's tallies have no LastSaves
}

func (h *heardMark) onTally(body []byte) error {
	tally, additions, err := message.DecodeWithAdditions[message.Tally](body)
	saves, told := additions.LastSaves()
	h.Tally, h.Saves, h.bare = tally, saves, !told
	return err
}

// onReceipt takes a message that no tally has counted for saved with the latest mark.
func (h *heardMark) onReceipt(number uint64) {
	if number > h.Tally.LastMessage {
		h.Tally, h.Saves.Message = h.Tally.Through(number), h.Mark
	}
}

func (h *heardMark) standing() standing {
	if h.bare {
		return standingAt(h.Mark, h.Tally, message.AllAt(h.Mark))
	}
	return standingAt(h.Mark, h.Tally, h.Saves)
}

func (c *connection) onMark(body []byte) error {
	mark, err := message.ParseReplacement(body)
	if err != nil {
		return err
	}
	c.marked, c.shown = true, fitted(c.shown.Replace(mark.Checked, mark.Newest), 2*message.MaxMarks)
	c.heard.Mark = mark.Newest
	c.channel.state.replaceMarks(mark.Checked, c.heard.standing())
	return nil
}

func (c *connection) onWelcome(body []byte) error {
	ch := c.channel
	welcome, additions, err := message.DecodeWithAdditions[message.Welcome](body)
	if err != nil {
		return err
	}
	if !c.welcomed {
		c.follow(additions)
		c.welcomed, c.monitor.askedAt = true, time.Time{}
	}
	ch.welcome, ch.trouble, ch.state.Expires, ch.state.Work = &welcome, nil, welcome.Expires, 0
	return ch.cargo.handle(c, message.KindWelcome, nil)
}

func (c *connection) onRefusal(body []byte) error {
	ch := c.channel
	refusal, additions, err := message.DecodeWithAdditions[message.Refusal](body)
	if err != nil {
		return err
	}
	// A refusal may be all that the stream hears before the old place goes. It does not show that the new one works.
	if to := moveTo(additions); !c.welcomed && to != "" && to != ch.state.Inbox.HostPort {
		c.followAddress(to)
	}
	switch refusal.Code {
	case message.ErrFenced:
		if ch.heardFences, _, err = message.Decode[uint64](additions.Get(message.TagFence)); err != nil {
			return err
		} else if !c.repeats {
			ch.cargo.reassign(c, nil) // no copy is on its way
		}
	case message.ErrMoved:
		if named := additions.HostPorts(message.TagPlaces); len(named) > 0 {
			ch.places.sentTo = named[0]
		}
	case message.ErrWork:
		challenge, _, err := message.Decode[message.Challenge](additions.Get(message.TagChallenge))
		if err != nil || challenge.Bits > message.MaxWorkBits {
			return fmt.Errorf("%w: a challenge that cannot be met", message.ErrProtocol)
		}
		ch.challenge = &challenge
		ch.cargo.reassign(c, nil) // no copy is on its way
	}
	cause := ch.cargo.onRefusal(c, refusal, additions)
	if !c.speaksForAll(refusal.Code) {
		ch.cargo.reassign(c, new(connection))
	}
	if code, _ := errors.AsType[message.Code](cause); code.Temporary() {
		return code
	}
	ch.end(cause, c)
	return refusal.Code
}

// speaksForAll reports whether a refusal covers every copy that the connection has sent. The exit may have shown an
// early one to the inbox before a restart, and only two refusals say that the store looked for the message and lacked it.
func (c *connection) speaksForAll(refusal message.Code) bool {
	return !c.repeats || refusal == message.ErrQuota || refusal == message.ErrForked
}

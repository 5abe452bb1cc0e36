package message

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// greet returns the hello. Replies that are not yet taken will come again.
func (c *connection) greet() Frame {
	s := c.stream
	s.mu.Lock()
	s.replies, s.replyBytes = nil, 0
	c.poll, s.carrier = s.lastPoll, c
	hello := c.hello()
	s.mu.Unlock()
	return hello()
}

// collect appends what is due to frames, and counts the messages in flight.
func (c *connection) collect(frames []Frame, retiring, draining bool) ([]Frame, int) {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	c.retiring = retiring
	c.sealOldest()
	progress, due := c.progress()
	if due {
		if c.told = progress; c.welcomed {
			s.toldKept = progress.Kept
		}
		if progress.Confirm {
			c.asked, c.polled, c.poll = progress.Kept, true, s.lastPoll
		}
		var marks Additions
		if added := c.unshown(); added != "" {
			c.shown, marks = c.shown.With(added), marks.WithShown(added, s.state.Reader)
		}
		frames = append(frames, Frame{Kind: KindProgress, Fields: progress, Payload: marks})
	}
	first := c.written == 0 && len(s.queue) > 0 && !draining
	if !draining && c.written < len(s.queue) {
		for _, delivery := range s.queue[c.written:] {
			if delivery.firstSent == nil {
				delivery.firstSent = c
			}
			frames = delivery.appendFrames(frames)
		}
		c.written = len(s.queue)
		s.announce()
	}
	if c.monitor.pingDue {
		c.monitor.pingDue, c.monitor.pinged = false, true
		frames = append(frames, Frame{Kind: KindPing})
	}
	if first || !c.monitor.running {
		c.watch()
	}
	return frames, c.written
}

func (d *Delivery) appendFrames(frames []Frame) []Frame {
	if d.name != (Salt{}) {
		frames = append(frames, KeyFrame(d.name))
	}
	return append(frames, Frame{Kind: KindMessage, Fields: &d.position.Hash, Payload: d.body})
}

func (c *connection) debt() debt {
	s := c.stream
	d := debt{answers: s.state.Saved.Number + c.lastReply, fetching: s.state.Download.Number != 0}
	if c.written > 0 && len(s.queue) > 0 {
		d.oldest, d.bytes = s.queue[0], len(s.queue[0].body)
	}
	d.owed = d.oldest != nil || c.polled || c.asked > s.confirmed() || c.lastReply < c.lastWaiting && len(s.replies) == 0
	return d
}

func (c *connection) read(from io.Reader) error {
	for {
		kind, body, err := ReadFrame(from, func(int) error {
			c.stream.mu.Lock()
			defer c.stream.mu.Unlock()
			c.obey(c.monitor.arriving(c.see()), nil)
			c.stream.midFrame = true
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
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	if s.midFrame = false; !c.welcomed { // a refusal or a receipt may come first
		c.followKey()
	}
	if !c.marked && (kind == KindWelcome || kind == KindReceipt) { // nothing would tell of a loss
		s.end(ErrVersion, nil)
		return ErrVersion
	}
	switch kind {
	case KindTally:
		c.tally, _, err = Decode[Tally](body)
	case KindMark:
		err = c.onMark(body)
	case KindWelcome:
		err = c.onWelcome(body)
	case KindReceipt:
		err = c.onReceipt(body)
	case KindReply, KindWithdrawn, KindFile:
		err = c.onReply(kind, body)
	case KindDigest:
		c.digest, _, err = Decode[FileDigest](body)
	case KindRefusal:
		return c.onRefusal(body)
	case KindPong:
		s.noteSpares(body)
	case KindArriving:
		c.monitor.meter.arrived = min(c.monitor.meter.arrived+ArrivalStep, int64(c.circuit.Carried()))
	default:
		if kind.Known() {
			return fmt.Errorf("%w: frame of kind %d", ErrProtocol, kind)
		}
	}
	c.obey(c.monitor.heard(c.see(), shortened(s.route.KeepAlive)), nil)
	s.doze()
	s.announce()
	return err
}

func (c *connection) onMark(body []byte) error {
	mark, err := ParseReplacement(body)
	if err != nil {
		return err
	}
	c.marked, c.shown = true, fitted(c.shown.Replace(mark.Checked, mark.Newest), 2*MaxMarks)
	c.stream.state.replaceMarks(mark.Checked, SetOf(mark.Newest), c.tally)
	return nil
}

// unshown is called with the lock held. It returns the marks that transfers have added since the inbox last heard.
func (c *connection) unshown() MarkSet {
	if !c.welcomed {
		return ""
	}
	return c.stream.state.Marks.Without(c.shown)
}

func (c *connection) onWelcome(body []byte) error {
	s := c.stream
	welcome, additions, err := DecodeWithAdditions[Welcome](body)
	if err != nil {
		return err
	}
	if !c.welcomed {
		c.follow(additions)
		s.askingAgain, s.recalling, c.monitor.askedAt = false, false, time.Time{}
	}
	if welcome.File != 0 {
		if s.print, err = additions.Print(); err != nil {
			return err
		}
	}
	c.welcomed, c.polled, c.lastWaiting = true, false, welcome.Replies
	s.answeredPoll, s.toldKept = max(s.answeredPoll, c.poll), c.told.Kept
	s.welcome, s.trouble, s.state.Expires, s.state.Work = &welcome, nil, welcome.Expires, 0
	if _, due := c.progress(); due {
		s.wakeWriter()
	}
	return nil
}

func (c *connection) onReceipt(body []byte) error {
	s := c.stream
	receipt, _, err := Decode[Position](body)
	if err != nil {
		return err
	}
	count := receipt.Number - s.state.Saved.Number
	if count == 0 || count > uint64(c.written) || s.queue[count-1].position != receipt {
		return fmt.Errorf("%w: a receipt for a message that was not sent", ErrProtocol)
	}
	c.noteDelivery()
	if !s.state.Side() {
		c.tally = c.tally.Through(receipt.Number)
		s.state.covered = s.state.covered.Max(c.tally)
	}
	for range count {
		s.settle(nil)
	}
	c.written -= int(count)
	if c.written == 0 && c.retiring {
		s.wakeWriter() // its successor waits for this lull
	}
	return nil
}

func (c *connection) onRefusal(body []byte) error {
	s := c.stream
	refusal, additions, err := DecodeWithAdditions[Refusal](body)
	if err != nil {
		return err
	}
	// A refusal may be all that the stream hears before the old place goes. It does not show that the new one works.
	if to := moveTo(additions); !c.welcomed && to != "" && to != s.state.Inbox.HostPort {
		c.followAddress(to)
	}
	code := refusal.Code
	if code == ErrRecall && s.state.Attachment != (AttachmentID{}) {
		code = ErrLost // the stream's own connection finds out what is
	}
	var cause error = code
	switch code {
	case ErrLost:
		if !s.state.Side() {
			if cause = c.onLost(additions); errors.Is(cause, ErrBusy) {
				return cause
			}
		}
	case ErrRecall:
		if s.state.Side() { // a download is of use from any store that has its file
			s.state.Marks, s.state.recent.base, s.inherited, s.estranged = "", checkpoint{}, "", true
		} else if s.recalling = true; !c.repeats && !c.welcomed {
			c.reassign(nil) // no copy is on its way
		}
	case ErrRemoved:
		s.wasTaken = refusal.Held.Number != 0
	case ErrStale:
		s.finished = refusal.Held.Number
	case ErrFenced:
		if s.heardFences, _, err = Decode[uint64](additions.Get(TagFence)); err != nil {
			return err
		} else if !c.repeats {
			c.reassign(nil) // no copy is on its way
		}
	case ErrQuota, ErrFull:
		s.fenced = additions.Get(TagFence) != nil
	case ErrMoved:
		if named := hostPorts(additions.Get(TagPlaces)); len(named) > 0 {
			s.places.sentTo = named[0]
		}
	case ErrForgotten:
		s.state.Adopt(refusal.Held)
		for _, delivery := range s.queue {
			delivery.firstSent = new(connection) // an earlier run may have had it saved
		}
	case ErrForked:
		s.state.Adopt(refusal.Held)
	case ErrWork:
		challenge, _, err := Decode[Challenge](additions.Get(TagChallenge))
		if err != nil || challenge.Bits > MaxWorkBits {
			return fmt.Errorf("%w: a challenge that cannot be met", ErrProtocol)
		}
		s.challenge = &challenge
		c.reassign(nil) // no copy is on its way
	}
	// The exit may have shown the early copy to the inbox before a restart. Only
	// these two refusals say that the store looked for the message and lacked it.
	if c.repeats && refusal.Code != ErrQuota && refusal.Code != ErrForked {
		c.reassign(new(connection))
	}
	if !code.Temporary() {
		s.end(cause, c)
	}
	return code
}

// reassign changes which connection counts as the first to carry what this one was first to.
func (c *connection) reassign(to *connection) {
	for _, delivery := range c.stream.queue {
		if delivery.firstSent == c {
			delivery.firstSent = to
		}
	}
}

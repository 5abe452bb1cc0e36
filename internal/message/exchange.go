package message

import (
	"context"
	"fmt"
	"io"
	"time"
)

// greet returns the hello. Replies that are not yet taken will come again.
func (c *connection) greet() Frame {
	s := c.stream
	s.mu.Lock()
	s.replies, s.replyBytes = nil, 0
	if s.parent != nil && s.state.Download.Number == 0 { // a store that has lost a file must not give its place to this one
		s.state.File = s.parent.State().File
	}
	c.told, c.toldFile = Progress{Taken: s.state.Taken, Kept: s.state.Kept}, s.state.File
	c.lastReply, c.poll, s.carrier = s.state.Taken.Number, s.lastPoll, c
	state, recalling, finished, age := s.state, s.recalling, s.finished, s.age()
	s.mu.Unlock()
	return age.addTo(state.helloFrame(c.secure, recalling, finished))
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
		var file Additions
		if c.fileDue() {
			c.toldFile, file = s.state.File, file.With(TagFile, Encode(nil, s.state.File))
		}
		frames = append(frames, Frame{Kind: KindProgress, Fields: progress, Payload: file})
	}
	first := c.written == 0 && len(s.queue) > 0 && !draining
	if !draining && c.written < len(s.queue) {
		for _, delivery := range s.queue[c.written:] {
			if delivery.firstSent == nil {
				delivery.firstSent = c
			}
			frames = append(frames, Frame{Kind: KindMessage, Fields: &delivery.position.Hash, Payload: delivery.body})
		}
		c.written = len(s.queue)
		s.announce()
	}
	if c.beat.due {
		c.beat.due, c.beat.pinged = false, true
		frames = append(frames, Frame{Kind: KindPing})
	}
	if first || !c.watchdog.running {
		c.watch()
	}
	return frames, c.written
}

// owed reports whether the inbox owes an answer, and how many bytes must reach it first.
func (c *connection) owed() (bytes int, _ bool) {
	s := c.stream
	if c.written > 0 && len(s.queue) > 0 {
		return len(s.queue[0].body), true
	}
	finding := s.parent != nil && c.toldFile != s.foundBeside
	return 0, !c.welcomed || finding || c.polled || c.beat.pinged || c.asked > s.confirmed() || c.lastReply < c.lastWaiting && len(s.replies) == 0
}

func (c *connection) read(from io.Reader) error {
	defer c.stopHeartbeat()
	for {
		kind, body, err := ReadFrame(from, func(int) error {
			c.stream.mu.Lock()
			defer c.stream.mu.Unlock()
			if c.stream.midFrame && c.welcomed { // so a whole piece has arrived
				c.noteMoving()
			}
			c.stream.midFrame = true
			c.setWatch(true)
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
	switch kind {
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
		c.arrived = min(c.arrived+ArrivalStep, c.circuit.Carried())
	default:
		if kind.Known() {
			return fmt.Errorf("%w: frame of kind %d", ErrProtocol, kind)
		}
	}
	c.heard()
	c.watch()
	s.doze()
	s.announce()
	return err
}

func (c *connection) onWelcome(body []byte) error {
	s := c.stream
	welcome, additions, err := DecodeWithAdditions[Welcome](body)
	if err != nil {
		return err
	}
	if !c.welcomed {
		c.follow(additions)
		s.state.filesChecked()
		s.askingAgain, s.recalling, c.watchdog.askedAt = false, false, time.Time{}
	}
	c.welcomed, c.polled, c.lastWaiting, s.foundBeside = true, false, welcome.Replies, c.toldFile
	if found, _, err := Decode[Position](additions.Get(TagFile)); err == nil { // it may have crossed a progress frame
		s.foundBeside = found
	}
	s.seal, _, _ = Decode[Seal](additions.Get(TagSeal)) // zero if there is none
	s.answeredPoll, s.toldKept = max(s.answeredPoll, c.poll), c.told.Kept
	s.welcome, s.trouble, s.state.Expires, s.state.Work, s.state.Rejoin = &welcome, nil, welcome.Expires, 0, 0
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
	var cause error = refusal.Code
	switch refusal.Code {
	case ErrLost:
		remains, told := decodeRemains(additions.Get(TagRemains))
		if told && c.welcomed {
			return ErrBusy // the state may have moved since the inbox looked, so the next hello asks again
		} else if told {
			cause = s.meetLoss(remains)
		}
	case ErrRecall:
		if s.recalling = true; !c.repeats && !c.welcomed {
			c.reassign(nil) // no copy is on its way
		}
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
	if !refusal.Code.Temporary() {
		s.end(cause, c)
	}
	return refusal.Code
}

// reassign changes which connection counts as the first to carry what this one was first to.
func (c *connection) reassign(to *connection) {
	for _, delivery := range c.stream.queue {
		if delivery.firstSent == c {
			delivery.firstSent = to
		}
	}
}

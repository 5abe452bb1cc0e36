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
	defer s.mu.Unlock()
	s.replies, s.replyBytes = nil, 0
	c.told, c.toldFile = Progress{Taken: s.state.Taken, Kept: s.state.Kept}, s.state.File
	c.lastReply, c.watching, s.carrier = s.state.Taken.Number, true, c
	return Frame{Kind: KindHello, Fields: s.state.Hello}
}

// collect appends what is due to frames, and counts the messages in flight.
func (c *connection) collect(frames []Frame, retiring, draining bool) ([]Frame, int) {
	s := c.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	c.retiring = retiring
	progress, due := c.progress()
	if due {
		c.told = progress
		if progress.Confirm {
			c.asked = progress.Kept
		}
		var file []byte
		if s.state.File != c.toldFile {
			c.toldFile, file = s.state.File, Encode(nil, s.state.File)
		}
		frames = append(frames, Frame{Kind: KindProgress, Fields: progress, Payload: file})
	}
	first := c.written == 0 && len(s.queue) > 0 && !draining
	if !draining && c.written < len(s.queue) {
		for _, delivery := range s.queue[c.written:] {
			if delivery.firstSent == nil {
				delivery.firstSent = c
			}
			frames = append(frames, Frame{Kind: KindMessage, Payload: delivery.body})
		}
		c.written = len(s.queue)
		s.announce()
	}
	if first || !c.watching {
		c.watch()
	}
	return frames, c.written
}

// watch starts the watchdog afresh if the inbox owes an answer, and else stops it.
func (c *connection) watch() {
	s := c.stream
	c.watching, c.watchedAt = true, time.Now()
	switch {
	case c.written > 0 && len(s.queue) > 0:
		c.watchdog.Reset(c.patience(len(s.queue[0].body)))
	case !c.welcomed, c.asked > s.confirmed(), c.lastReply < c.lastWaiting && len(s.replies) == 0:
		c.watchdog.Reset(c.patience(0))
	default:
		c.watching = false
		c.watchdog.Stop()
	}
}

func (c *connection) read(from io.Reader) error {
	for {
		kind, body, err := ReadFrame(from, func(size int) error {
			c.stream.mu.Lock()
			defer c.stream.mu.Unlock()
			c.watching = true
			c.watchdog.Reset(c.patience(size))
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
	switch kind {
	case KindWelcome:
		err = c.onWelcome(body)
	case KindReceipt:
		err = c.onReceipt(body)
	case KindReply, KindWithdrawn, KindFile:
		err = c.onReply(kind, body)
	case KindRefusal:
		return c.onRefusal(body)
	default:
		return fmt.Errorf("%w: frame of kind %d", ErrProtocol, kind)
	}
	c.watch()
	s.announce()
	return err
}

func (c *connection) onWelcome(body []byte) error {
	s := c.stream
	welcome, moveTo, err := Decode[Welcome](body)
	if err != nil {
		return err
	}
	if !c.welcomed {
		s.follow(c.secure, string(moveTo))
	}
	c.welcomed, c.lastWaiting = true, welcome.Replies
	s.welcome, s.trouble, s.state.Expires, s.state.Work = &welcome, nil, welcome.Expires, 0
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
	s.state.Saved, c.delivered = receipt, true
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
	refusal, payload, err := Decode[Refusal](body)
	if err != nil {
		return err
	}
	switch refusal.Code {
	case ErrForked:
		s.state.Saved = refusal.Held
	case ErrWork:
		challenge, _, err := Decode[Challenge](payload)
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
		s.end(refusal.Code, c)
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

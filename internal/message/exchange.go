package message

import (
	"fmt"
	"time"
)

// A stream is the cargo of its own channel.

// greet drops the replies that are not yet taken, which will come again.
func (s *Stream) greet(c *connection) func() Frame {
	s.replies, s.replyBytes, c.poll = nil, 0, s.lastPoll
	return s.hello(c)
}

// firstFew returns a challenger's hello and messages. Another connection still has the stream, so this changes nothing that it relies on.
func (s *Stream) firstFew(c *connection) (hello func() Frame, frames []Frame) {
	const mostAhead = 4 << 10 // bytes
	saved, taken, size := s.state.Saved, s.state.Taken, 0
	c.outdated = func() bool { return saved != s.state.Saved || taken != s.state.Taken || len(s.replies) > 0 }
	for _, delivery := range s.queue {
		if size += len(delivery.body); size > mostAhead {
			break
		}
		delivery.firstSent = new(connection) // neither connection's refusal speaks for both copies
		frames = delivery.appendFrames(frames)
		c.written++
	}
	return s.hello(c), frames
}

func (s *Stream) collect(c *connection, frames []Frame, draining bool) []Frame {
	progress, due := s.progress(c)
	if due {
		if c.told = progress; c.welcomed {
			s.toldKept = progress.Kept
		}
		if progress.Confirm {
			c.asked, c.polled, c.poll = progress.Kept, true, s.lastPoll
		}
		var marks Additions
		if added := s.unshown(c); added != "" {
			c.shown, marks = c.shown.With(added), marks.WithShown(added, s.state.Reader)
		}
		frames = append(frames, Frame{Kind: KindProgress, Fields: progress, Payload: marks})
	}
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
	return s.askForList(c, frames)
}

func (d *Delivery) appendFrames(frames []Frame) []Frame {
	if d.name != (Salt{}) {
		frames = append(frames, KeyFrame(d.name))
	}
	return append(frames, Frame{Kind: KindMessage, Fields: &d.position.Hash, Payload: d.body})
}

func (s *Stream) debt(c *connection) debt {
	d := debt{answers: s.state.Saved.Number + c.lastReply + c.listFrames, receiving: s.receivers > 0}
	if c.written > 0 && len(s.queue) > 0 {
		sent := s.queue[:1] // busy chat that passed for a file would stay at a hung process, although it has others
		if len(s.places.spares) == 0 || s.line.Load() == lineIsSlow {
			sent = s.queue[:min(c.written, len(s.queue))]
		}
		d.oldest, d.bytes = sent[0], withItsRecord(sent, func(d *Delivery) int { return len(d.body) })
	}
	d.replies = c.lastReply < c.lastWaiting && len(s.replies) == 0 && !c.damaged
	d.owed = d.oldest != nil || c.polled || c.listing != nil || c.asked > s.confirmed() || d.replies
	return d
}

// withItsRecord returns the size of the first that was sent. The inbox can read a short one only with the rest of its record.
func withItsRecord[T any](sent []T, size func(T) int) int {
	bytes := size(sent[0])
	for i := 1; i < len(sent) && bytes < recordSize; i++ {
		bytes = min(bytes+size(sent[i]), recordSize)
	}
	return bytes
}

func (s *Stream) load() load {
	idle := len(s.queue) == 0 && !s.keepDue() && !s.askingAgain && s.polls == 0 && s.listing == nil
	waiting := !idle || s.midFrame || s.welcome == nil || s.welcome.Replies > s.state.Taken.Number
	return load{idle, waiting, len(s.queue) > 0, s.queueBytes}
}

func (s *Stream) handle(c *connection, kind Kind, body []byte) (err error) {
	switch kind {
	case KindWelcome:
		s.onWelcome(c)
	case KindSaved:
		if c.saved, err = AppendEntries(c.saved, body); len(c.saved) > c.written {
			err = outOfPlace(kind)
		}
	case KindEntries:
		err = s.onEntries(c, body)
	case KindListed:
		err = s.onListed(c, body)
	case KindReceipt:
		err = s.onReceipt(c, body)
	case KindReply, KindWithdrawn, KindFile:
		err = s.onReply(c, kind, body)
	case KindDamaged:
		c.damaged = true
		s.arrived.raise()
	case KindDigest:
		c.digest, _, err = Decode[FileDigest](body)
	default:
		err = outOfPlace(kind)
	}
	return err
}

// unshown is called with the lock held. It returns the marks that transfers have added since the inbox last heard.
func (s *Stream) unshown(c *connection) MarkSet {
	if !c.welcomed {
		return ""
	}
	return s.state.Marks.Without(c.shown)
}

func (s *Stream) onWelcome(c *connection) {
	if !c.accepted {
		c.accepted, s.askingAgain, s.recalling = true, false, false
	}
	c.polled, c.lastWaiting = false, s.welcome.Replies
	s.answeredPoll, s.toldKept = max(s.answeredPoll, c.poll), c.told.Kept
	if _, due := s.progress(c); due {
		s.wakeWriter()
	}
}

func (s *Stream) onReceipt(c *connection, body []byte) error {
	receipt, saved, err := parseReceipt(c.saved, body)
	if err != nil {
		return err
	}
	c.saved = saved
	count := receipt.Number - s.state.Saved.Number
	if count == 0 || count > uint64(c.written) || s.queue[count-1].position != receipt {
		return fmt.Errorf("%w: a receipt for a message that was not sent", ErrProtocol)
	} else if len(c.saved) == 0 {
		return s.endOnOldInbox()
	} else if uint64(len(c.saved)) != count {
		return outOfPlace(KindSaved)
	}
	c.noteDelivery()
	c.monitor.saved(count, time.Now())
	c.tally = c.tally.Through(receipt.Number)
	s.state.replaceMarks("", SetOf(c.mark), c.tally)
	for _, entry := range c.saved {
		s.queue[0].entry = entry
		s.settle(nil)
	}
	c.written, c.saved = c.written-int(count), c.saved[:0]
	if c.written == 0 && c.retiring {
		s.wakeWriter() // its successor waits for this lull
	}
	return nil
}

func (s *Stream) onRefusal(c *connection, refusal Refusal, additions Additions) error {
	switch refusal.Code {
	case ErrLost:
		return s.onLost(c, additions)
	case ErrRecall:
		if s.recalling = true; !c.repeats && !c.welcomed {
			s.reassign(c, nil) // no copy is on its way
		}
	case ErrQuota, ErrFull:
		s.fenced = additions.Get(TagFence) != nil
	case ErrForgotten:
		s.state.Adopt(refusal.Held)
		for _, delivery := range s.queue {
			delivery.firstSent = new(connection) // an earlier run may have had it saved
		}
	case ErrForked:
		s.state.Adopt(refusal.Held)
	}
	return refusal.Code
}

func (s *Stream) reassign(from, to *connection) {
	for _, delivery := range s.queue {
		if delivery.firstSent == from {
			delivery.firstSent = to
		}
	}
}

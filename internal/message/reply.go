package message

import (
	"context"
	"fmt"
)

// Reply is a message from the service.
type Reply struct {
	Position
	Body      []byte
	File      *File // in place of a body
	Withdrawn bool  // deleted at the inbox before it was fetched
}

// Receive waits for the next reply, and gives it the application's number.
func (s *Stream) Receive(ctx context.Context) (_ Reply, err error) {
	defer func() { err = s.Tell(err) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.await(ctx, func() bool { return len(s.replies) > 0 }); err != nil {
		return Reply{}, err
	}
	reply := s.replies[0]
	s.replies[0] = Reply{}
	s.replies = s.replies[1:]
	s.replyBytes -= len(reply.Body)
	s.state.take(reply.Position)
	reply.Number = s.state.Received()
	// With the last reply at hand taken, the inbox may owe the next, and the writer starts the watchdog.
	_, owed := s.carrier.owed()
	if _, due := s.carrier.progress(); due || owed && !s.carrier.watchdog.running {
		s.wakeWriter()
	}
	return reply, nil
}

// Keep tells the inbox that the application has stored the replies up to number.
// One that Receive has yet to return is left out.
func (s *Stream) Keep(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	unkept := s.state.Received() - min(number, s.state.Received())
	s.keeping = max(s.keeping, s.state.Taken.Number-min(unkept, s.state.Taken.Number))
	s.state.Kept = max(s.state.Kept, s.keeping)
	if s.route.Sleep.IsSet() {
		s.announce()
	}
	s.ride.await(s.wakeWriter)
}

// Waiting asks the inbox, and returns how many of the replies that it then holds have yet to be received.
func (s *Stream) Waiting(ctx context.Context) (_ uint64, err error) {
	defer func() { err = s.Tell(err) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.polls, s.lastPoll = s.polls+1, s.lastPoll+1
	own := s.lastPoll
	s.announce() // for a stream that sleeps
	s.wakeWriter()
	err = s.await(ctx, func() bool { return s.answeredPoll >= own })
	s.polls--
	s.doze()
	if err != nil {
		return 0, err
	}
	return s.welcome.Replies - min(s.welcome.Replies, s.state.Taken.Number), nil
}

// polling reports whether a call of Waiting needs a new welcome.
func (s *Stream) polling() bool { return s.polls > 0 && s.answeredPoll < s.lastPoll }

// toConfirm returns the last reply of which the stream must know that the inbox has recorded it as kept.
// Before it sleeps, that is all that it has been told to keep.
func (s *Stream) toConfirm() uint64 {
	if s.route.Sleep.IsSet() {
		return s.keeping
	}
	return s.confirming
}

// keepDue reports whether the stream needs a connection for what it has been told to keep.
func (s *Stream) keepDue() bool {
	return s.toConfirm() > s.confirmed() || s.keeping > max(s.toldKept, s.confirmed())
}

func (s *Stream) flushKept(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loss != nil {
		return unknown(s.loss)
	}
	kept := s.keeping
	s.confirming = kept
	s.announce() // for a stream that sleeps
	s.wakeWriter()
	if err := s.await(ctx, func() bool { return s.confirmed() >= kept }); err != nil {
		return unknown(err)
	}
	return nil
}

// confirmed returns the last reply that the inbox has recorded as kept.
func (s *Stream) confirmed() uint64 {
	if s.welcome == nil {
		return 0
	}
	return s.welcome.Kept
}

// progress returns what the inbox should now be told, if anything. Replies that are
// only taken need no word until they fill a quarter of the window.
func (c *connection) progress() (_ Progress, due bool) {
	s := c.stream
	now := Progress{Taken: s.state.Taken, Kept: s.state.Kept, Bytes: c.replyBytes - uint64(s.replyBytes)}
	// One question is out at a time, since the inbox may answer two with one welcome, and nothing would show which.
	now.Confirm = c.welcomed && !c.polled && (s.toConfirm() > max(c.asked, s.confirmed()) || s.polling())
	wide := !WindowOpen(4*int(now.Taken.Number-c.told.Taken.Number), 4*int(now.Bytes-c.told.Bytes))
	return now, now.Confirm || wide || now.Kept != c.told.Kept || c.fileDue()
}

// fileDue reports whether the inbox should be asked for another attachment. That waits for the first welcome,
// since the inbox would otherwise look for it in place of the hello's.
func (c *connection) fileDue() bool { return c.welcomed && c.stream.state.File != c.toldFile }

func (c *connection) onReply(kind Kind, body []byte) error {
	s := c.stream
	position, payload, err := Decode[Position](body)
	if err != nil {
		return err
	}
	if position.Number != c.lastReply+1 || !WindowOpen(len(s.replies), s.replyBytes) {
		return fmt.Errorf("%w: a reply out of turn", ErrProtocol)
	}
	if _, had := s.state.seriesWith(position); had && len(s.replies) == 0 {
		return ErrBusy // the store was replaced under this connection, which the next hello shows
	}
	reply := Reply{Position: position, Withdrawn: kind == KindWithdrawn}
	switch kind {
	case KindReply:
		reply.Body = payload
	case KindFile:
		size, name, err := Decode[int64](payload)
		if err != nil || size < 0 || len(name) > MaxNameSize {
			return fmt.Errorf("%w: a file without a proper size and name", ErrProtocol)
		}
		reply.File = &File{Reply: position, Name: string(name), Size: size}
		if c.digest.Reply == position {
			reply.File.Digest = c.digest.Digest
		}
	}
	c.lastReply = position.Number
	c.noteDelivery()
	c.replyBytes += uint64(len(reply.Body))
	s.replies = append(s.replies, reply)
	s.replyBytes += len(reply.Body)
	return nil
}

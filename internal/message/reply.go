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
	s.receivers++
	defer func() { s.receivers-- }()
	ready := func() bool { return len(s.replies) > 0 && !s.passing() && !s.awaitsMark() || s.hasUntoldDamage() }
	if err := s.awaitOn(ctx, ready, s.newsForReceiver); err != nil {
		return Reply{}, err
	} else if len(s.replies) == 0 {
		s.toldDamaged = s.carrier.lastReply + 1
		return Reply{}, damagedReply{}
	}
	reply := s.takeOldest()
	s.state.received, s.state.unkept = s.state.received+1, s.state.unkept+1
	s.noteRun(run{s.state.received, reply.Number})
	s.given = reply.Position
	if reply.Number = s.state.received; !reply.Withdrawn {
		s.state.recent.add(ReplyItem(ItemReply, reply.Position), s.state.checkpoint())
		s.route.Memory.note(reply.Hash, false)
	}
	s.passRepeats()
	return reply, nil
}

// newsForReceiver spares one that has no reply at hand from waking at each message, mark and receipt.
func (s *Stream) newsForReceiver() <-chan struct{} {
	if len(s.replies) == 0 {
		return s.arrived.next()
	}
	return s.changes()
}

// LastGiven returns the position by which the inbox knows the last reply that Receive has returned.
func (s *Stream) LastGiven() Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.given
}

func (s *Stream) hasUntoldDamage() bool {
	return len(s.replies) == 0 && s.carrier != nil && s.carrier.damaged && s.toldDamaged != s.carrier.lastReply+1
}

// damagedReply is ErrDamaged for a text.
type damagedReply struct{}

func (damagedReply) Unwrap() error { return ErrDamaged }
func (damagedReply) Error() string {
	return "the inbox's copy of the next reply is damaged, and any later ones wait until it is replaced or withdrawn"
}

func (s *Stream) takeOldest() Reply {
	reply := s.replies[0].Reply
	s.replies[0] = arrival{}
	s.replies = s.replies[1:]
	s.replyBytes -= len(reply.Body)
	s.state.Taken = reply.Position
	delete(s.dropping, reply.Position)
	if reply.Number <= s.state.Replay && !reply.Withdrawn { // a withdrawal may have come after the loss
		s.state.recent.noteReplayed(reply.Number)
	}
	// With the last reply at hand taken, the inbox may owe the next, and the writer starts the watchdog.
	if _, due := s.progress(s.carrier); due || s.debt(s.carrier).owed && !s.carrier.monitor.running {
		s.wakeWriter()
	}
	return reply
}

// Keep tells the inbox that the application has stored the replies up to number.
// One that Receive has yet to return is left out.
func (s *Stream) Keep(number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state.unkept = min(s.state.unkept, s.state.received-min(number, s.state.received)); s.state.unkept == 0 {
		s.runs = s.runs[:0]
		s.keepThrough(s.state.Taken.Number)
	} else {
		s.keepThrough(s.lastBefore(s.state.received - s.state.unkept + 1))
	}
}

// keepThrough takes the inbox's number.
func (s *Stream) keepThrough(number uint64) {
	if s.route.KeepsNothing {
		return
	}
	s.state.Kept = max(s.state.Kept, number)
	s.keeping = s.state.Kept
	if s.route.Sleep.IsSet() {
		s.announce()
	}
	s.ride.await(s.wakeWriter)
}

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

// FlushKept waits until the inbox has recorded what Keep was told.
func (s *Stream) FlushKept(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loss != nil {
		return unknown(s.loss)
	}
	if err := s.await(ctx, func() bool { return !s.passing() }); err != nil {
		return unknown(err)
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
func (s *Stream) progress(c *connection) (_ Progress, due bool) {
	now := Progress{Taken: s.state.Taken, Kept: s.state.Kept, Bytes: c.replyBytes - uint64(s.replyBytes)}
	// One question is out at a time, since the inbox may answer two with one welcome, and nothing would show which.
	now.Confirm = c.welcomed && !c.polled && (s.toConfirm() > max(c.asked, s.confirmed()) || s.polling())
	wide := !WindowOpen(4*int(now.Taken.Number-c.told.Taken.Number), 4*int(now.Bytes-c.told.Bytes))
	return now, now.Confirm || wide || now.Kept != c.told.Kept || s.unshown(c) != ""
}

func (s *Stream) onReply(c *connection, kind Kind, body []byte) error {
	position, payload, err := Decode[Position](body)
	if err != nil {
		return err
	}
	inTurn := position.Number == c.lastReply+1 || position.Number > c.lastReply && position.Number <= s.state.Skip
	if !inTurn || !WindowOpen(len(s.replies), s.replyBytes) {
		return fmt.Errorf("%w: a reply out of turn", ErrProtocol)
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
	if position.Number != c.lastReply+1 && len(s.replies) == 0 { // a gap must not hold the window shut
		s.passOver(Position{Number: position.Number - 1})
	}
	c.lastReply, c.damaged = position.Number, false
	c.noteDelivery()
	c.monitor.replied()
	s.arrived.raise()
	c.replyBytes += uint64(len(reply.Body))
	next := s.judge(reply)
	if s.replies = append(s.replies, next); next.repeat && reply.File != nil {
		s.filesPassed++
	}
	if s.replyBytes += len(reply.Body); s.passing() {
		s.passRepeats()
	}
	return nil
}

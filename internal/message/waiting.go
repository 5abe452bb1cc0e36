package message

import (
	"context"
	"errors"
	"slices"
)

// Waiting asks the inbox, and returns how many of the replies that it then holds have yet to be received.
func (s *Stream) Waiting(ctx context.Context) (uint64, error) {
	for {
		count, all, err := s.WaitingAtLeast(ctx)
		if err != nil || all {
			return count, err
		} else if count, err = s.countAll(ctx); !errors.Is(err, ErrLost) {
			return count, err
		} else if err := s.ownLoss(ctx); err != nil {
			return 0, s.Tell(err)
		}
	}
}

// WaitingAtLeast is Waiting in one round trip. While some replies may be repeats, it counts only those
// that fit half a window, and says whether they are all. It never says none if there are any.
func (s *Stream) WaitingAtLeast(ctx context.Context) (count uint64, all bool, err error) {
	defer func() { err = s.Tell(err) }()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.toldDamaged = 0 // a caller that receives as many as it is told must not wait for one
	err = s.poll(ctx, func() (counted bool) {
		count, all, counted = s.countArrived()
		return counted
	})
	if err != nil {
		return 0, false, err
	}
	return count, all, nil
}

// poll is called with the lock held. It waits for a new welcome, and then until done.
func (s *Stream) poll(ctx context.Context, done func() bool) error {
	s.polls, s.lastPoll = s.polls+1, s.lastPoll+1
	own := s.lastPoll
	s.announce() // for a stream that sleeps
	s.wakeWriter()
	err := s.await(ctx, func() bool { return s.answeredPoll >= own && done() })
	s.polls--
	s.doze()
	return err
}

// polling reports whether a call of Waiting needs a new welcome.
func (s *Stream) polling() bool { return s.polls > 0 && s.answeredPoll < s.lastPoll }

// countArrived is called with the lock held. It counts the latest welcome's replies that Receive will return, once no more of them are due.
func (s *Stream) countArrived() (count uint64, all, counted bool) {
	last := s.welcome.Replies
	if !s.mayGetRepeats() && len(s.dropping) == 0 && !slices.ContainsFunc(s.replies, func(a arrival) bool { return a.repeat }) || last <= s.state.Taken.Number {
		return last - min(last, s.state.Taken.Number), true, true
	} else if c := s.carrier; c != nil && c.damaged && c.lastReply < last && !s.passing() { // no more will arrive
		return s.countNew(last) + 1, false, true
	} else if len(s.replies) == 0 || s.passing() {
		return 0, false, false
	}
	arrived := s.replies[len(s.replies)-1].Number
	// The inbox surely fills half a window, since it has heard of all but a quarter of what is taken.
	return s.countNew(last), arrived >= last, arrived >= last || !WindowOpen(2*int(min(arrived-s.state.Taken.Number, WindowCount)), 2*s.replyBytes)
}

func (s *Stream) countNew(last uint64) (count uint64) {
	for _, reply := range s.replies {
		if !reply.repeat && reply.Number <= last {
			count++
		}
	}
	return count
}

// countAll gets the IDs of the replies beyond the window on a connection of its own, since only the source can tell which are repeats.
func (s *Stream) countAll(ctx context.Context) (uint64, error) {
	s.mu.Lock()
	state, last, route := s.state, s.welcome.Replies, s.route
	count, from := s.countNew(last), state
	if len(s.replies) > 0 {
		from.Taken = s.replies[len(s.replies)-1].Position
	}
	s.mu.Unlock()
	from.recent, from.Replay, from.unkept = recentList{base: state.recent.base}, 0, 1 // so it drops none, and keeps none
	route.Sleep, route.Memory = nil, nil
	counter := newStream(s.ctx, from, route)
	counter.countsOnly, counter.onlyLooks = true, true
	go counter.run()
	defer counter.Close()

	dropping := map[Position]arrival{}
	for reached := from.Taken.Number; reached < last; {
		reply, err := counter.Receive(ctx)
		if err != nil {
			return 0, err
		}
		reply.Position = counter.State().Taken
		next := s.route.Memory.review(state.judge(reply))
		if reached = reply.Number; next.repeat {
			dropping[reply.Position] = next
		} else if reached <= last {
			count++
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropping = dropping
	return count, nil
}

// judge is called with the lock held. It keeps to what Waiting has said.
func (s *Stream) judge(reply Reply) arrival {
	next := s.route.Memory.review(s.state.judge(reply))
	if counted, left := s.dropping[reply.Position]; left {
		next.repeat, next.downloaded = true, next.downloaded || counted.downloaded && reply.File != nil
	}
	return next
}

// Refresh asks the inbox for a welcome, which any news precedes, and waits for that. It leaves a failure to other calls.
func (s *Stream) Refresh(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.poll(ctx, func() bool { return true })
}

package lanternpost

import (
	"context"
	"errors"
	"sync"
	"time"

	"lanternpost/internal/message"
)

// A refusal ends a run. The stream starts another at once if that can do better, and otherwise with the app's next call.

// lossPause comes before a run whose predecessor has met a loss before it could begin, so that no inbox makes a stream spin.
const lossPause = time.Second

// phase is how far a run of a Stream has got.
type phase int

const (
	comparing phase = iota // it is finding out what a loss has taken
	open                   // calls may use it
	ending                 // what calls still bring back from it does not count
	stopped                // it has no successor yet
)

// streamRun is a run of a Stream.
type streamRun struct {
	*run
	receiving sync.WaitGroup // the calls that may yet move its state
	over      chan struct{}  // closed once it is stopped or has a successor

	// Under the stream's lock.
	phase phase
	cause error // of its stop
}

// start is called with the lock held.
func (s *Stream) start(state message.State) error {
	if s.life.Err() != nil {
		return errClientClosed
	}
	s.client.core.health.setAsleep(false)
	started, err := s.client.startRun(state, message.Route{Resumed: s.resumed, Memory: s.memory})
	if err != nil {
		return err
	}
	s.run = &streamRun{run: started, over: make(chan struct{}), phase: open}
	if s.receipts.needsList(state) {
		s.run.phase = comparing
	}
	started.inner.Keep(s.kept)
	s.announce()
	go s.supervise(s.run, s.run.phase == comparing)
	return nil
}

// announce is called with the lock held.
func (s *Stream) announce() {
	close(s.changed)
	s.changed = make(chan struct{})
}

func (s *Stream) latest() *streamRun {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.run
}

func (s *Stream) supervise(r *streamRun, compares bool) {
	defer close(r.over)
	if !compares || s.compare(r) {
		s.followReceipts(r)
	}
	<-r.inner.Done()
	status, _ := r.inner.Status()
	_ = r.Close() // each delivery has its own outcome
	cause := r.inner.Tell(status.Problem)
	lost := errors.Is(cause, ErrInboxLost)

	s.mu.Lock()
	began := r.phase == open
	r.phase = ending
	s.mu.Unlock()
	r.receiving.Wait()
	if lost && !began {
		select {
		case <-time.After(lossPause):
		case <-s.life.Done():
		}
	}

	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.takeReceipts()
	next := r.inner.State()
	if lost {
		next = s.receipts.meetLoss(r.inner)
	}
	refusesMessages := len(s.pending) > 0 && (errors.Is(cause, ErrQuota) || errors.Is(cause, ErrInboxFull) || errors.Is(cause, ErrForked))
	if !lost {
		s.failPending(cause)
	}
	if !lost && s.endsAtRefusal {
		s.end()
	} else if lost || refusesMessages {
		if s.start(next) == nil {
			return
		}
		cause = ErrStreamClosed
		s.failPending(cause)
	}
	r.phase, r.cause = stopped, cause
	s.announce()
}

// compare finds out what a loss has taken, sends again what had no receipt, and opens the run. It reports whether it got so far.
func (s *Stream) compare(r *streamRun) bool {
	loss, err := s.receipts.compare(s.life, r.inner)
	if err != nil {
		return false
	} else if s.onLoss != nil {
		s.onLoss(loss, r.inner.State())
		loss = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.receipts.lost = false; loss != nil {
		s.untold = append(s.untold, loss)
	}
	for _, delivery := range s.pending { // which fit the window, as they did the last
		if again, err := r.inner.Resend(s.life, delivery.inner); err == nil {
			delivery.inner = again
		}
	}
	r.phase = open
	s.announce()
	return true
}

// whileOpen calls do with the lock held if the run is open, and reports whether it was.
func (s *Stream) whileOpen(r *streamRun, do func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.phase == open {
		do()
	}
	return r.phase == open
}

// through makes a call on the stream's run, and again on each that follows by itself.
func (s *Stream) through(ctx context.Context, call func(*streamRun) error) error {
	for r := (*streamRun)(nil); ; {
		var err error
		if r, err = s.awaitOpen(ctx, r); err != nil {
			return err
		} else if err = call(r); err == nil || r.inner.Err() == nil {
			return err
		}
	}
}

// awaitOpen returns an open run, or else an untold loss. A call that has met the end of a run passes that, and starts no other.
func (s *Stream) awaitOpen(ctx context.Context, ended *streamRun) (*streamRun, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for waited := ended != nil; ; waited = true {
		switch r := s.run; {
		case len(s.untold) > 0:
			return nil, s.tellLoss()
		case s.life.Err() != nil:
			return nil, ErrStreamClosed
		case r.phase == open && r != ended:
			return r, nil
		case r.phase == stopped && waited:
			return nil, r.cause
		case r.phase == stopped:
			if s.start(r.inner.State()) != nil {
				return nil, ErrStreamClosed
			}
		case ctx.Err() != nil:
			return nil, ctx.Err()
		default:
			s.awaitChange(ctx, s.life.Done())
		}
	}
}

// awaitChange is called with the lock held, and releases it meanwhile.
func (s *Stream) awaitChange(ctx context.Context, or <-chan struct{}) {
	changed := s.changed
	s.mu.Unlock()
	defer s.mu.Lock()
	select {
	case <-changed:
	case <-or:
	case <-ctx.Done():
	}
}

// tellLoss is called with the lock held.
func (s *Stream) tellLoss() error {
	loss := s.untold[0]
	s.untold = s.untold[1:]
	return loss
}

// untoldLoss is called with the lock held, once the stream is closed.
func (s *Stream) untoldLoss() error {
	if s.receipts.lost {
		return errors.Join(errors.Join(s.untold...), errUncheckedLoss)
	}
	return errors.Join(s.untold...)
}

package page

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// mostAttempts is how many are remembered, and mostAttemptName the bytes in one's name.
const mostAttempts, mostAttemptName = 1024, 64

var errStopped = errors.New("this attempt was stopped, so it has queued nothing")

// attempt is one call that posts a letter. Closing its connection cannot tell whether it has queued that, so its caller names it.
type attempt struct {
	name   string
	wanted context.Context // until it is stopped
	giveUp context.CancelFunc

	mu     sync.Mutex // is held while it queues
	letter string     // the ID that it got
}

type attempts struct {
	mu     sync.Mutex
	latest []*attempt
}

// named may be asked first by the call that stops the attempt.
func (all *attempts) named(name string) (*attempt, error) {
	if len(name) > mostAttemptName {
		return nil, malformed("an attempt's name has at most %d bytes", mostAttemptName)
	}
	a := &attempt{name: name}
	if a.wanted, a.giveUp = context.WithCancel(context.Background()); name == "" {
		return a, nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.IndexFunc(all.latest, func(a *attempt) bool { return a.name == name }); i >= 0 {
		return all.latest[i], nil
	}
	all.latest = append(all.latest[max(len(all.latest)+1-mostAttempts, 0):], a)
	return a, nil
}

func (a *attempt) make(queue func() (entry, error)) (letter entry, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.wanted.Err() != nil {
		return letter, errStopped
	}
	letter, err = queue()
	a.letter = letter.Letter
	return letter, err
}

// stop waits until the attempt is over, and returns the ID of any letter that it has queued.
func (a *attempt) stop() (letter string) {
	a.giveUp()
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.letter
}

// end is stop for an attempt whose caller has gone. It lets one that is under way take its course.
func (a *attempt) end() (letter string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.giveUp()
	return a.letter
}

// stopAttempt returns the entry of the attempt's letter, cancelled unless it is too late, or nil if it has queued none.
func (s *session) stopAttempt(ctx context.Context, a *attempt) (letter any, _ error) {
	err := s.whileNothingLeaves(ctx, func(ctx context.Context) error {
		id := a.stop()
		if id == "" {
			return nil
		}
		status := statusCancelled
		if err := s.takeBack(ctx, id); errors.Is(err, errNotQueued) {
			status = statusSaved
		} else if err != nil {
			return err
		}
		return s.lookAtOutbox(func(v *view) {
			letter = entry{Letter: id, Status: status}
			if e := v.find(id, ""); e != nil {
				letter = e.clone()
			}
		})
	})
	return letter, err
}

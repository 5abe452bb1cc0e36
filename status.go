package lanternpost

import (
	"context"
	"fmt"
	"time"
)

// State is what to tell the user about the client, in a word.
type State string

// The states of a Client.
const (
	// Starting has no consensus yet. Status.Problem says why, if a fetch failed.
	Starting State = "starting"
	// Idle has a consensus, but has not used a path lately.
	Idle State = "idle"
	// Ready heard from an exit within the last two minutes.
	Ready State = "ready"
	// Failing lost or was refused its last path, or no entry or bridge answers. Status.Problem says why.
	Failing State = "failing"
	// Asleep follows a call of Sleep.
	Asleep State = "asleep"
	// Closed follows a call of Close.
	Closed State = "closed"
)

// Status is a snapshot. Clients made by Isolate and NewUser share their parent's, but for what concerns their entry.
type Status struct {
	State State
	// Problem is the error behind Starting or Failing.
	Problem error
	// Warning is nil. An entry that fails paths is passed over, which needs nothing from the user.
	Warning error
	// Epoch numbers the consensus in force, and Relays counts its relays.
	Epoch  uint64
	Relays int
	// Stale means that a newer consensus is overdue. The client carries on with the old.
	Stale bool
	// Tunnelled means that the entry is reached over TLS, because UDP works worse or there is a proxy, or else through a bridge.
	Tunnelled bool
	// Exposed means that Config names no Entries, so the client shows its address to
	// an authority: at its first start, and when entries do not deliver.
	Exposed bool
	// ClockError is how far the device's clock is ahead of the network's, to the
	// minute. The client corrects for it.
	ClockError time.Duration
}

const (
	// Watch looks this often for what no event announces: a failed first fetch,
	// and the passing of time.
	startingPoll = time.Second
	runningPoll  = 30 * time.Second
)

// Status returns the client's present condition.
func (c *Client) Status() Status {
	tracker := c.core.tracker
	status := Status{
		Stale:      tracker.Stale(),
		Tunnelled:  c.core.routes != nil && c.core.routes.Tunnelled(),
		Exposed:    len(c.core.cfg.Entries) == 0,
		ClockError: c.core.cfg.hooks.Clock().Round(0).Sub(tracker.Now()).Round(time.Minute),
	}
	status.State, status.Problem = c.core.health.state()
	if problem := c.user.Problem(); status.State != Asleep && problem != nil {
		status.State, status.Problem = Failing, publicError(problem)
	}
	if doc := tracker.Current(); doc != nil {
		status.Epoch, status.Relays = doc.Epoch, len(doc.Relays)
	} else if status.State != Asleep {
		status.State, status.Problem = Starting, tracker.LastError()
	}
	if problem := c.core.bridgeProblem(); problem != nil && status.Problem == nil && status.State != Asleep {
		if status.Problem = problem; status.State != Starting {
			status.State = Failing
		}
	}
	status.Problem = c.core.explain(status.Problem)
	if c.ctx.Err() != nil {
		status.State, status.Problem = Closed, nil
	}
	return status
}

// Watch delivers the present Status and then each change, until ctx ends or
// the Client closes. A slow reader skips to the newest, and holds nothing up.
func (c *Client) Watch(ctx context.Context) <-chan Status {
	updates := make(chan Status, 1)
	go func() {
		defer close(updates)
		for last := (Status{}); ctx.Err() == nil; {
			healthChanged, directoryChanged := c.core.health.changes(), c.core.tracker.Changed()
			if status := c.Status(); !status.same(last) {
				select {
				case <-updates:
				default:
				}
				updates <- status
				last = status
			}
			poll := runningPoll
			switch last.State {
			case Closed:
				return
			case Starting:
				poll = startingPoll
			}
			select {
			case <-healthChanged:
			case <-directoryChanged:
			case <-time.After(poll):
			case <-c.ctx.Done():
			case <-ctx.Done():
			}
		}
	}()
	return updates
}

func (s Status) same(other Status) bool {
	sameProblem := fmt.Sprint(s.Problem) == fmt.Sprint(other.Problem)
	s.Problem, other.Problem = nil, nil
	return sameProblem && s == other
}

// WaitDirectory returns once the client has the consensus in force. Dials wait for it anyway.
func (c *Client) WaitDirectory(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	_, err := c.core.tracker.InForce(ctx)
	switch {
	case c.ctx.Err() != nil:
		return errClientClosed
	case err != nil:
		return &Error{Kind: ErrStaleDirectory, cause: fmt.Errorf("%w: %w", ErrStaleDirectory, c.core.explain(err))}
	}
	return nil
}

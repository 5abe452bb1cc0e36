package machine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lanternpost/lab/scenario"
	"lanternpost/lab/testnet/layout"
)

const (
	progressInterval = 10 * time.Second
	stallLimit       = time.Minute
)

// awaitUnlessCrashed is await, but gives up if a node ends by itself.
func (m *Machine) awaitUnlessCrashed(ctx context.Context, what string, reached func() bool) (crash error) {
	err := m.await(ctx, func() bool {
		if len(m.record.Problems) > 0 {
			crash = errors.New(m.record.Problems[0])
		}
		return crash != nil || reached()
	})
	if err != nil {
		return fmt.Errorf("waiting for %s: %w", what, err)
	}
	return crash
}

// AwaitConsensus returns once the authorities have measured the relays and published.
func (m *Machine) AwaitConsensus(ctx context.Context) (census layout.Census, err error) {
	err = m.awaitUnlessCrashed(ctx, "the first consensus", func() bool {
		if m.record.Census != nil {
			census = *m.record.Census
		}
		return m.record.Census != nil
	})
	return census, err
}

// ErrFoundedEarlier means that the machine never saw the network's first consensus.
var ErrFoundedEarlier = errors.New("the network was founded before this machine followed it")

// AwaitFounding returns the start of the network's first consensus. A crash here does not
// end the wait, since the other machines still need this one.
func (m *Machine) AwaitFounding(ctx context.Context) (founded time.Time, err error) {
	err = m.await(ctx, func() bool {
		founded = m.founded
		return m.record.Census != nil
	})
	if err == nil && founded.IsZero() {
		err = ErrFoundedEarlier
	}
	return founded, err
}

// WarmUp starts the client hosts, and returns once their warm streams are open. They hurry
// to meet ctx's deadline. It gives up when none has opened for a minute.
func (m *Machine) WarmUp(ctx context.Context) error {
	m.update(func() { m.openBy, _ = ctx.Deadline() })
	if err := m.launch(scenario.Client); err != nil {
		return err
	}
	clients := m.ofKind(scenario.Client)
	for before, progress := -1, time.Now(); ; {
		unopened := 0
		brief, cancel := context.WithTimeout(ctx, progressInterval)
		err := m.awaitUnlessCrashed(brief, "the warm streams to open", func() bool {
			unopened = 0
			for _, h := range clients {
				unopened += h.unopened
			}
			return !slices.ContainsFunc(clients, func(h *host) bool { return !h.ready })
		})
		cancel()
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		if unopened != before {
			before, progress = unopened, time.Now()
		} else if time.Since(progress) > stallLimit {
			return fmt.Errorf("%d warm streams did not open; the client hosts' logs say how their circuits ended", unopened)
		}
		m.Logger.Info("opening streams", "left", unopened)
	}
}

package authority

import (
	"context"
	"sync"
	"time"

	"lanternpost/internal/authority/weights"
)

// Handshakes go in bursts of this many, a tick apart.
const (
	handshakeBurst = 50
	handshakeTick  = 50 * time.Millisecond
	handshakeLimit = 3 * time.Second
)

// reach keeps the registry's view of who answers current.
func (s *surveyor) reach(ctx context.Context) {
	var trying sync.WaitGroup
	defer trying.Wait()
	for {
		relays, next := s.registry.due(time.Now(), handshakeBurst)
		for _, relay := range relays {
			trying.Go(func() { s.greet(ctx, relay) })
		}
		if !pause(ctx, handshakeTick, nil) || !pause(ctx, time.Until(next), s.registry.wake) {
			return
		}
	}
}

// greet tries one relay, and records the outcome.
func (s *surveyor) greet(ctx context.Context, relay weights.Candidate) {
	began := time.Now()
	result := s.handshake(ctx, relay)
	if result == failed && s.registry.atStake(relay.ID, time.Now()) &&
		s.connected(ctx, began) && !s.registry.mayBeBeyondACut(relay.ID, s.tracker.Current(), time.Now()) {
		result = unanswered
	}
	s.registry.checked(relay, result, time.Now())
	if result != answered {
		return
	}
	// A port is closed only if the relay still answers afterwards. It may have died in between.
	if closed := closedPorts(ctx, s.prober, relay); len(closed) == 0 || s.handshake(ctx, relay) == answered {
		s.registry.setClosedPorts(relay, closed)
	}
}

// handshake also witnesses the header that the relay shows.
func (s *surveyor) handshake(ctx context.Context, relay weights.Candidate) outcome {
	ctx, cancel := context.WithTimeout(ctx, handshakeLimit)
	defer cancel()
	header, err := s.prober.Reach(ctx, relay.ID, relay.Addr)
	if err != nil {
		return failed
	}
	s.registry.setShown(relay.ID, s.witness(header))
	return answered
}

// connection is the last test of whether this authority hears others.
type connection struct {
	sync.Mutex
	testedAt time.Time
	works    bool
}

// connected reports whether some relay and a quorum of the authorities have answered since a moment. If not, a relay's
// silence says nothing about the relay.
func (s *surveyor) connected(ctx context.Context, since time.Time) bool {
	c := &s.connection
	c.Lock()
	defer c.Unlock()
	if c.testedAt.Before(since) {
		c.testedAt = time.Now()
		control, heardAt := s.registry.lastHeard()
		c.works = (heardAt.After(since) || !heardAt.IsZero() && s.handshake(ctx, control) != failed) && s.log.QuorumAnswers(ctx)
	}
	return c.works
}

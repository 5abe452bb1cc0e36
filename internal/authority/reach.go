package authority

import (
	"context"
	"sync"
	"time"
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
			trying.Go(func() {
				attempt, cancel := context.WithTimeout(ctx, handshakeLimit)
				defer cancel()
				header, err := s.prober.Reach(attempt, relay.ID, relay.Addr)
				s.witness(header)
				s.registry.checked(relay, err == nil, time.Now())
				if err == nil {
					s.registry.setClosedPorts(relay, closedPorts(ctx, s.prober, relay))
				}
			})
		}
		if !pause(ctx, handshakeTick, nil) || !pause(ctx, time.Until(next), s.registry.wake) {
			return
		}
	}
}

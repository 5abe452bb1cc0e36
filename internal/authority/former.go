package authority

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"lanternpost/internal/directory/consensus"
)

// mostFormerAsked is how many handshakes askFormerRelays has under way.
const mostFormerAsked = 4 * handshakeBurst

// askFormerRelays has the relays that were listed last vouch for a disk whose consensus lists none. The
// third release kept no descriptor of an unlisted relay, and its relays call in only for a new consensus.
func (s *surveyor) askFormerRelays(ctx context.Context) {
	for !closed(s.log.CaughtUp()) && !s.formerRelaysVouch.Load() {
		if doc := s.agreed.value().Latest(); doc != nil && len(doc.Relays) == 0 {
			s.formerRelaysVouch.Store(s.mostVouch(ctx, s.archive.relaysBefore(doc.Epoch)))
		}
		if !pause(ctx, handshakeLimit, nil) {
			return
		}
	}
}

// mostVouch tries every relay, and reports whether most of their capacity has answered with nothing that this authority lacks.
func (s *surveyor) mostVouch(ctx context.Context, relays []consensus.Relay) bool {
	var asking errgroup.Group
	asking.SetLimit(mostFormerAsked)
	var vouched atomic.Uint64
	var all uint64
	for _, relay := range relays {
		all += uint64(relay.CapacityKbit)
		asking.Go(func() error {
			if header, err := s.ask(ctx, relay.ID, relay.Addr); err == nil && !header.lacked {
				vouched.Add(uint64(relay.CapacityKbit))
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return 2*vouched.Load() > all
}

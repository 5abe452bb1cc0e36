package engine

import (
	"context"
	"sync"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAQuorumGoesOnThoughOneOfItHasLostItsPrevote(t *testing.T) {
	quorum := openCouncil(t, func(int, minutes) {})[:3]
	quorum[0].signed.add(signature{height: 1, step: stepPrevote}) // as the fourth showed it, before that stopped
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for _, l := range quorum {
		l.Attend(ctx)
		running.Go(func() { l.Run(ctx) })
	}
	for _, l := range quorum {
		testkit.Eventually(t, "the first block", func() bool { return l.Height() > 0 })
	}
}

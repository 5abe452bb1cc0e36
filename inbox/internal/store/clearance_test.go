package store

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"lanternpost/inbox/internal/store/machine/machinetest"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/testkit"
)

// oldGroup has evidence of being old, and no leader until it is let go.
type oldGroup struct {
	route.Group
	elected <-chan struct{}
}

func (g oldGroup) Lead(ctx context.Context) (uint64, <-chan struct{}, error) {
	select {
	case <-g.elected:
	case <-ctx.Done():
	}
	return g.Group.Lead(ctx)
}

func (oldGroup) HoldIfOld(_ context.Context, hold func(wentBack bool) error) error { return hold(true) }

// callBesideAnOldShard makes the first call to one shard, while the other is old and elects its leader only after a delay.
func callBesideAnOldShard(t *testing.T, delay time.Duration) (held bool, took time.Duration) {
	elected := make(chan struct{})
	var stores []*Store
	for _, machine := range new(machinetest.Cluster).Start(t, 2, testkit.QuietDir) {
		machine.Groups[1] = oldGroup{machine.Groups[1], elected}
		store := OpenReplicated(machine.Replicas, Options{Limits: roomy, Logger: slog.New(slog.DiscardHandler), Clocks: SystemClocks()})
		t.Cleanup(func() { _ = store.Close() })
		stores = append(stores, store)
	}
	began, election := time.Now(), time.AfterFunc(time.Hour, func() { close(elected) })
	defer election.Stop()
	begin := sync.OnceFunc(func() { election.Reset(delay) })
	testkit.Eventually(t, "the first shard answers", func() bool {
		for _, store := range stores {
			if s, here := store.replicas.Router.Lead(0).Local.(*shard); here {
				begin()
				var err error
				held, err = transact(testkit.Context(t), s.lane, operation{}, func(t *txn) (bool, error) { return t.isHeld(), nil })
				return err == nil
			}
		}
		return false
	})
	return held, time.Since(began)
}

func TestAShardTakesNoCallUntilTheOthersHaveToldOfTheirHolds(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Hour} {
		if held, took := callBesideAnOldShard(t, delay); !held && took < clearancePatience {
			t.Errorf("with an election after %v, a call is served after %v", delay, took)
		}
	}
}

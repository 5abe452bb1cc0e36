package store

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// ledGroup leads for good if it has a database.
type ledGroup struct{ db kv.DB }

func (g ledGroup) DB() kv.DB { return g.db }

func (ledGroup) HoldIfOld(context.Context, func(bool) error) error { return nil }

func (g ledGroup) Lead(ctx context.Context) (uint64, <-chan struct{}, error) {
	if g.db == nil {
		<-ctx.Done()
	}
	return 1, nil, ctx.Err()
}

// startRouted returns four machines in virtual time, of which the first leads every shard.
func startRouted(t *testing.T, shards int, options func(machine int) Options) (machines []process) {
	routers := []*route.Router{route.New(0, shards), route.New(1, shards), route.New(2, shards), route.New(3, shards)}
	for _, router := range routers {
		router.List([]int{0, 1, 2, 3})
	}
	for i, router := range routers {
		groups, o := make([]route.Group, shards), options(i)
		for shard := range groups {
			if groups[shard] = (ledGroup{}); i == 0 {
				groups[shard] = ledGroup{newMemory()}
			}
		}
		o.Limits, o.Logger = roomy, slog.New(slog.DiscardHandler)
		o.Clocks = Clocks{Now: time.Now, Uptime: func() time.Duration { return time.Duration(time.Now().UnixNano()) }}
		store := OpenReplicated(route.Replicas{
			Groups: groups, Router: router, Held: func() int { return 1 }, Close: func() error { return nil },
			Send: func(to int, class route.Class, frame []byte) { routers[to].Receive(i, class, frame) },
		}, o)
		t.Cleanup(func() { _ = store.Close() })
		machines = append(machines, process{t: t, Store: store})
	}
	time.Sleep(time.Second + 50*time.Millisecond)
	return machines
}

func TestNewsWakesTheMachinesThatWaitForItAndReachesTheRestSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var replies, changes [4]atomic.Int64
		machines := startRouted(t, 1, func(i int) Options {
			return Options{OnReply: func(message.StreamID) { replies[i].Add(1) }, OnChange: func(message.StreamID) { changes[i].Add(1) }}
		})
		leader, entrance, reader, other, s := machines[0], machines[1], machines[2], machines[3], newSource(1)
		settle := func() { time.Sleep(5 * time.Millisecond) }
		hasGrown := func(signal <-chan struct{}) bool {
			select {
			case <-signal:
				return true
			default:
				return false
			}
		}
		for round := range int64(3) {
			reader.consume("desk")
			awaited, ignored := reader.Grown(1), other.Grown(1)
			entrance.send(s, []byte("ask"))
			if settle(); !hasGrown(awaited) || hasGrown(ignored) {
				t.Errorf("a message has woken the reader: %v, and another machine: %v", hasGrown(awaited), hasGrown(ignored))
			}
			leader.post(Draft{Stream: s.id})
			if settle(); replies[1].Load() != round+1 || replies[3].Load() != round {
				t.Errorf("the source's machine has heard of %d replies, and another of %d", replies[1].Load(), replies[3].Load())
			}
			if time.Sleep(50 * time.Millisecond); !hasGrown(ignored) || replies[3].Load() != round+1 {
				t.Error("a machine has missed news")
			}
		}
		entrance.pending(s, 9)
		reader.pending(s, 9)
		leader.post(Draft{Stream: s.id})
		if settle(); replies[1].Load() != 4 || replies[2].Load() != 4 {
			t.Error("a machine that has asked for replies was not woken")
		}
		testkit.Must(0, leader.Ban(t.Context(), s.id, true))
		if settle(); changes[3].Load() == 0 {
			t.Error("a ban was held back")
		}
	})
}

package inbox

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
)

// troubled is a database whose reads outside a transaction can hang, or whose disk can fill.
type troubled struct {
	kv.DB
	silent, full     atomic.Bool
	waiting, refused atomic.Int64
}

func (d *troubled) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	if d.silent.Load() {
		d.waiting.Add(1)
		<-ctx.Done()
	}
	return d.DB.Get(ctx, keys...)
}

func (d *troubled) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return d.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		changes, err := change(tx)
		if d.full.Load() && len(changes.Writes) > 0 {
			d.refused.Add(1)
			err = kv.ErrFull
		}
		return changes, err
	})
}

func (d *troubled) open() (kv.DB, error) { return d, nil }

func TestCallsThatWaitForOneShardLeaveMemoryForAnothersPages(t *testing.T) {
	t.Parallel()
	first := &troubled{DB: must(onDisk(vfs.NewMem())())}
	r := newRig(t, spreadOver(first.open, onDisk(vfs.NewMem())), Config{Memory: leastMemory, Peers: peerAddresses(3)})
	streams := map[int]StreamID{}
	for len(streams) < 2 {
		source := r.source()
		check(r.send(source, "a tip"))
		streams[ShardOf(source.State().ID(), 2)] = source.State().ID()
	}
	remote := r.remote()
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	first.silent.Store(true)
	defer first.silent.Store(false)
	for range 8 {
		calls.Go(func() { _, _ = remote.ReadStream(ctx, streams[1], Ref{}, 0) })
	}
	r.eventually("a call to wait", func() bool { return first.waiting.Load() > 0 })
	var toAllShards pageLoan
	check(toAllShards.reserve(r.ctx, r.transit, pageMemory))
	for range 20 {
		must(remote.ReadStream(r.ctx, streams[2], Ref{}, 0))
		must(remote.Next(r.ctx, "desk", Step{Shard: 2}))
	}
}

func TestARevokedTokenThatAFullStoreCannotDropShutsNoOtherOut(t *testing.T) {
	t.Parallel()
	db := &troubled{DB: must(onDisk(vfs.NewMem())())}
	r := newRig(t, db.open, Config{Dir: t.TempDir()})
	stolen, valid := must(r.AddToken(r.ctx, "bob", false)), must(r.AddToken(r.ctx, "alice", false))
	db.full.Store(true)
	defer db.full.Store(false)
	check(r.noteRevoked(must(r.Tokens(r.ctx))[0].Digest))
	must(r.admit(r.ctx, reportersRoutes[0], valid, ""))
	_, err := r.admit(r.ctx, reportersRoutes[0], stolen, "")
	r.wantError(err, errUnauthorized)
}

func TestACallThatWaitsForALeaderHoldsNoMemoryForPages(t *testing.T) {
	t.Parallel()
	const shards = 4
	m := newQuietInbox(t, InitOptions{Peers: peerAddresses(4), Shards: shards})
	check(errors.Join(m.machines[2].Close(), m.machines[3].Close()))
	var sound, silent int
	for shard := 1; shard <= shards; shard++ {
		if m.replicas.Group(shard-1) != nil && m.machines[1].replicas.Group(shard-1) != nil {
			sound = shard
		} else {
			silent = shard
		}
	}
	m.eventually("a shard without a leader", func() bool {
		now, cancel := context.WithCancel(m.ctx)
		cancel()
		return m.store.AwaitLeader(now, silent) != nil
	})
	var others pageLoan // which leaves one page
	check(others.reserve(m.ctx, m.transit, pagesBeside(m.config.budget().transit)-pageMemory))
	remote, ended := m.remote(), make(chan struct{})
	read := func(shard int) error {
		stream := m.newState().ID()
		for ShardOf(stream, shards) != shard {
			stream = m.newState().ID()
		}
		_, err := remote.ReadStream(m.ctx, stream, Ref{}, 0)
		return err
	}
	go func() { _ = read(silent); close(ended) }()
	m.eventually("the call to wait", func() bool {
		free := m.shares[silent].TryAcquire(1)
		if free {
			m.shares[silent].Release(1)
		}
		return !free
	})
	for range 5 {
		if err := read(sound); err != nil && !errors.Is(err, ErrNotFound) {
			t.Fatal(err)
		}
	}
	select {
	case <-ended:
		t.Error("the sound shard was read only once the other call had given up")
	default:
	}
}

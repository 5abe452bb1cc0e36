package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// conductor lets the processes' databases take one step at a time, in a seeded order. So
// a backup or a restore can come between any two reads or commits. It runs in virtual time.
type conductor struct {
	*desk
	shards []*conductedShard
	free   atomic.Bool // nothing waits for it

	waitingMu sync.Mutex
	waiting   []*move
}

type conductedShard struct {
	*memory
	backups  []map[string][]byte
	restores atomic.Int64
	busy     bool // a transaction has its turn
}

// move is a step that waits to be taken.
type move struct {
	name   string
	shard  *conductedShard
	begins bool // a transaction
	taken  chan struct{}
}

func (c *conductor) await(m move) {
	if c.free.Load() {
		return
	}
	m.taken = make(chan struct{})
	c.waitingMu.Lock()
	c.waiting = append(c.waiting, &m)
	c.waitingMu.Unlock()
	<-m.taken
}

// moveOne takes one step, once all have come to theirs. A source's commit is slow, so that others pass it.
func (c *conductor) moveOne() {
	synctest.Wait()
	c.waitingMu.Lock()
	slices.SortStableFunc(c.waiting, func(a, b *move) int { return cmp.Compare(a.name, b.name) })
	ready := slices.DeleteFunc(slices.Clone(c.waiting), func(m *move) bool { return m.begins && m.shard.busy || m.name[0] == 's' && c.random.IntN(20) > 0 })
	var m *move
	if len(ready) > 0 {
		m = ready[c.random.IntN(len(ready))]
		if c.waiting = slices.DeleteFunc(c.waiting, func(other *move) bool { return other == m }); m.begins {
			m.shard.busy = true
		}
	}
	c.waitingMu.Unlock()
	if m != nil {
		close(m.taken)
	} else {
		time.Sleep(time.Millisecond)
	}
	synctest.Wait()
}

// conducted is one process's connections to one shard.
type conducted struct {
	*conductedShard
	conductor *conductor
	name      string
	seen      int64 // restores, as it last committed
}

func (db *conducted) Get(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	db.conductor.await(move{name: "get " + db.name, shard: db.conductedShard})
	return db.memory.Get(ctx, keys...)
}

func (db *conducted) Scan(ctx context.Context, from, to []byte, limit int) ([]kv.Pair, error) {
	db.conductor.await(move{name: "list " + db.name, shard: db.conductedShard})
	return db.memory.Scan(ctx, from, to, limit)
}

func (db *conducted) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	c, name := db.conductor, db.name
	if c.free.Load() {
		return db.memory.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
			restores := db.restores.Load()
			tx.Interrupted, db.seen = db.seen != restores, restores
			return change(tx)
		})
	}
	c.await(move{name: "begin " + name, shard: db.conductedShard, begins: true})
	defer func() {
		c.waitingMu.Lock()
		defer c.waitingMu.Unlock()
		db.busy = false
	}()
	restores := db.restores.Load()
	changes, err := change(kv.Tx{Reader: db, Interrupted: db.seen != restores})
	if slices.ContainsFunc(changes.Writes, func(row kv.Pair) bool { return row.Key[0] == tableLog && row.Value != nil }) {
		name = "save " + name
	} else {
		name = "commit " + name
	}
	if c.await(move{name: name, shard: db.conductedShard}); db.restores.Load() != restores {
		return kv.ErrUnavailable
	} else if err != nil {
		return err
	}
	db.seen = restores
	before := db.copy()
	testkit.Must(0, db.memory.Update(ctx, func(kv.Tx) (kv.Changes, error) { return changes, nil }))
	if len(changes.Writes) > 0 {
		c.checkCommit(before, db.copy())
	}
	return nil
}

// checkCommit checks what a commit has deleted, and the copy that a backup would now hold.
func (c *conductor) checkCommit(before, after map[string][]byte) {
	var acked runs[Place]
	for k, value := range after {
		if k[0] == tableConsumer {
			acked = testkit.Must(decode[consumerRecord](value)).Acked
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, rows := range []map[string][]byte{before, after} {
		for k, value := range rows {
			if k[0] != tableLog {
				continue
			}
			switch id, place := testkit.Must(decode[entryRecord](value)).ID, Place(lastNumber([]byte(k))); {
			case c.had[id]:
			case i == 0 && after[k] == nil && !c.doomed[id]:
				c.t.Errorf("the service has deleted the message in place %d, which it never had", place)
			case i == 1 && acked.has(place):
				c.t.Errorf("the service skips the message in place %d", place)
			}
		}
	}
}

// backUpOrRestore acts on one shard or on all. A restore keeps what it replaces as a backup, so a later one can go forward.
func (c *conductor) backUpOrRestore() {
	shards, restores, age := c.shards, c.random.IntN(2) == 0, c.random.IntN(3)
	if one := c.random.IntN(len(shards) + 1); one < len(shards) {
		shards = shards[one : one+1]
	}
	for _, s := range shards {
		older := s.backups[max(0, len(s.backups)-1-age)]
		if s.backups = append(s.backups, s.copy()); restores {
			s.restore(older)
			s.restores.Add(1)
		}
	}
}

func (c *conductor) play(shards, processes int) {
	c.free.Store(true)
	for range shards {
		c.shards = append(c.shards, &conductedShard{memory: newMemory(), backups: []map[string][]byte{{}}})
	}
	for p := range processes {
		var dbs []kv.DB
		for i, s := range c.shards {
			dbs = append(dbs, &conducted{conductedShard: s, conductor: c, name: fmt.Sprint("process ", p, " shard ", i)})
		}
		c.processes = append(c.processes, startOn(c.t, dbs, roomy).asLeader())
	}
	c.free.Store(false)
	var running atomic.Int64
	for calls := 0; calls < 60 || running.Load() > 0; c.moveOne() {
		if calls < 60 && running.Load() < 4 && c.random.IntN(4) == 0 {
			call := c.draw()
			calls++
			running.Add(1)
			go func() { call(); running.Add(-1) }()
		} else if calls < 60 && c.random.IntN(100) == 0 {
			c.backUpOrRestore()
		}
	}
	for len(c.waiting) > 0 { // what calls have left behind
		c.moveOne()
	}
	c.free.Store(true)
	c.checkWhatIsLeft()
}

func TestAConsumerSkipsNothingInAnyOrderOfCommitsAndRestores(t *testing.T) {
	t.Parallel()
	for seed := range *consumerHistories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { (&conductor{desk: newDesk(t, seed)}).play(1+seed%3, 1+seed/3%2) })
		})
	}
}

package replay

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lanternpost/internal/base/kv"
)

const syncTime = 2 * time.Millisecond

// disk is an inbox's database. A death may lose the commit that was being synced.
type disk struct {
	mu       sync.Mutex
	pairs    table
	unsynced []kv.Pair // what the last commit replaced, until it is durable
	owner    *database
}

// table is a sorted list.
type table []kv.Pair

func (t table) find(key []byte) (int, bool) {
	return slices.BinarySearchFunc(t, key, func(p kv.Pair, key []byte) int { return bytes.Compare(p.Key, key) })
}

// set deletes for a nil value, and returns the old one.
func (t *table) set(key, value []byte) (old []byte) {
	i, found := t.find(key)
	if found {
		old = (*t)[i].Value
	}
	switch {
	case found && value == nil:
		*t = slices.Delete(*t, i, i+1)
	case found:
		(*t)[i].Value = value
	case value != nil:
		*t = slices.Insert(*t, i, kv.Pair{Key: key, Value: value})
	}
	return old
}

func (d *disk) rollBack() {
	for _, p := range slices.Backward(d.unsynced) {
		d.pairs.set(p.Key, p.Value)
	}
	d.unsynced = nil
}

// open takes the disk from its last owner, which is dead.
func (d *disk) open() kv.DB {
	d.mu.Lock()
	defer d.mu.Unlock()
	if rand.IntN(2) == 0 {
		d.rollBack()
	}
	d.unsynced, d.owner = nil, &database{d}
	return d.owner
}

// transaction needs the disk's lock.
type transaction struct{ *disk }

func (t transaction) Get(_ context.Context, keys ...[]byte) ([][]byte, error) {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		if at, found := t.pairs.find(key); found {
			values[i] = bytes.Clone(t.pairs[at].Value)
		}
	}
	return values, nil
}

func (t transaction) between(from, to []byte) table {
	first, _ := t.pairs.find(from)
	end, _ := t.pairs.find(to)
	return t.pairs[first:max(first, end)]
}

func (t transaction) Scan(_ context.Context, from, to []byte, limit int) (found []kv.Pair, _ error) {
	size := 0
	for _, p := range t.between(from, to) {
		if len(found) == limit || size >= kv.ScanBytes {
			break
		}
		found, size = append(found, kv.Pair{Key: bytes.Clone(p.Key), Value: bytes.Clone(p.Value)}), size+len(p.Value)
	}
	return found, nil
}

// database is one process's use of a disk.
type database struct{ disk *disk }

func (db *database) use(work func(transaction) error) error {
	db.disk.mu.Lock()
	defer db.disk.mu.Unlock()
	if db.disk.owner != db {
		return kv.ErrUnavailable
	}
	return work(transaction{db.disk})
}

func (db *database) Get(ctx context.Context, keys ...[]byte) (values [][]byte, err error) {
	err = db.use(func(t transaction) error { values, err = t.Get(ctx, keys...); return err })
	return values, err
}

func (db *database) Scan(ctx context.Context, from, to []byte, limit int) (found []kv.Pair, err error) {
	err = db.use(func(t transaction) error { found, err = t.Scan(ctx, from, to, limit); return err })
	return found, err
}

func (db *database) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	wrote := false
	err := db.use(func(t transaction) error {
		changes, err := change(kv.Tx{Reader: t})
		for _, p := range changes.Writes {
			t.unsynced = append(t.unsynced, kv.Pair{Key: p.Key, Value: t.pairs.set(p.Key, bytes.Clone(p.Value))})
		}
		wrote = len(t.unsynced) > 0
		return err
	})
	if !wrote {
		return err
	}
	select {
	case <-time.After(syncTime):
		return db.use(func(t transaction) error { t.unsynced = nil; return nil })
	case <-ctx.Done():
		return kv.ErrUnavailable
	}
}

func (*database) Free() (int64, error)          { return math.MaxInt64, nil }
func (*database) Reclaim(context.Context) error { return nil }
func (*database) Close() error                  { return nil }

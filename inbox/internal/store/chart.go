package store

import (
	"bytes"
	"context"

	"lanternpost/internal/base/kv"
)

// SwapChart replaces the first shard's map of machines if that is old, which is empty while there is none.
// It returns the map that is there afterwards. With an empty next it only reads.
func (store *Store) SwapChart(ctx context.Context, old, next []byte) ([]byte, error) {
	call := chartCall{old: old, next: next}
	err := store.do(ctx, 0, &call)
	return call.found, err
}

// ForgetChart deletes the map from a restored first shard, whose machines are numbered anew.
func ForgetChart(ctx context.Context, db kv.DB) error {
	return db.Update(ctx, func(kv.Tx) (kv.Changes, error) { return kv.Changes{Writes: []kv.Pair{{Key: in(tableChart)}}}, nil })
}

type chartRecord []byte

func (r *chartRecord) fields(c *codec) { c.bytes((*[]byte)(r)) }

// chartCall needs no ticket, since no map comes twice.
type chartCall struct {
	smallCall
	old, next, found []byte
}

func (k *chartCall) request(c *codec) {
	c.bytes(&k.old)
	c.bytes(&k.next)
}

func (k *chartCall) answer(c *codec) { c.bytes(&k.found) }

func (k *chartCall) on(ctx context.Context, s *shard) (err error) {
	old, next := k.old, chartRecord(k.next)
	k.found, err = transact(ctx, s.lane, operation{looks: len(next) == 0}, func(t *txn) ([]byte, error) {
		found, _ := load[chartRecord](t, in(tableChart))
		if len(next) > 0 && bytes.Equal(found, old) {
			found = next
			t.save(in(tableChart), &found)
		}
		return bytes.Clone(found), nil
	})
	return err
}

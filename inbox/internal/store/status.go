package store

import (
	"context"
	"slices"
)

// Status describes the whole store.
type Status struct {
	Shards int `json:"shards"`
	// Consumers are the names of those that have acknowledged something, in order.
	Consumers []string `json:"consumers"`
	Bytes     int64    `json:"bytes"` // all that is stored, which counts against the capacity
	// Remembered is the part of Bytes that deleting does not free: the streams' own records, and
	// what recognises the retries of their last messages, replies and files.
	Remembered int64 `json:"remembered"`
	Room       int64 `json:"room"` // bytes that it will still accept
	// LossClaims counts the sources that were told of a loss, having shown a mark that the
	// store lacks. Anyone can claim one falsely.
	LossClaims uint64 `json:"loss_claims"`
	// WorkBits is the proof of work that this process asks of a new stream, or 0.
	WorkBits uint8 `json:"work_bits"`
}

// Status returns the store's totals.
func (store *Store) Status(ctx context.Context) (Status, error) {
	sum := Status{Shards: len(store.shards), Consumers: []string{}}
	for _, s := range store.shards {
		part, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (Status, error) {
			return Status{Bytes: t.Bytes, Remembered: t.Remembered, Room: t.free(), LossClaims: t.LossClaims, WorkBits: s.price(t)}, nil
		})
		if err != nil {
			return Status{}, err
		}
		consumers, err := consumersIn(ctx, s.db)
		if err = unlessDamage(err); err != nil {
			return Status{}, err
		}
		for _, record := range consumers {
			sum.Consumers = append(sum.Consumers, string(record.Name))
		}
		sum = Status{
			sum.Shards, sum.Consumers, sum.Bytes + part.Bytes, sum.Remembered + part.Remembered,
			sum.Room + part.Room, sum.LossClaims + part.LossClaims, max(sum.WorkBits, part.WorkBits),
		}
	}
	slices.Sort(sum.Consumers)
	sum.Consumers = slices.Compact(sum.Consumers)
	return sum, nil
}

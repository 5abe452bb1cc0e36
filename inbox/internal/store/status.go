package store

import (
	"context"
	"slices"

	"lanternpost/internal/base/kv"
)

// Status describes the whole store.
type Status struct {
	Shards int `json:"shards"`
	// Held is nil unless the store is held.
	Held *Hold `json:"held,omitzero"`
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
	parts := make([]statusCall, store.count)
	if err := together(store.count, func(i int) error { return store.do(ctx, i, &parts[i]) }); err != nil {
		return Status{}, err
	}
	held, err := store.Held(ctx)
	if err != nil {
		return Status{}, err
	}
	sum := Status{Shards: store.count, Held: held, Consumers: []string{}}
	for _, part := range parts {
		sum.Consumers, sum.WorkBits = append(sum.Consumers, part.Consumers...), max(sum.WorkBits, part.WorkBits)
		sum.Bytes, sum.Remembered = sum.Bytes+part.Bytes, sum.Remembered+part.Remembered
		sum.Room, sum.LossClaims = sum.Room+part.Room, sum.LossClaims+part.LossClaims
	}
	slices.Sort(sum.Consumers)
	sum.Consumers = slices.Compact(sum.Consumers)
	return sum, nil
}

// totals are one shard's part of a Status.
type totals struct {
	Consumers               []string
	Bytes, Remembered, Room int64
	LossClaims              uint64
	WorkBits                uint8
}

func (s *shard) totals(ctx context.Context) (totals, error) {
	own, err := transact(ctx, s.lane, operation{looks: true}, func(t *txn) (totals, error) {
		room := min(t.free(), max(0, t.room/int64(s.sharers())))
		return totals{Bytes: t.Bytes, Remembered: t.Remembered, Room: room, LossClaims: t.LossClaims, WorkBits: s.price(t)}, nil
	})
	if err != nil {
		return totals{}, err
	}
	if db, estimates := s.db.(kv.Estimator); estimates {
		known, err := db.KnownFree()
		if err != nil {
			return totals{}, err
		}
		own.Room = min(own.Room, max(0, (known-s.Reserve)/int64(s.sharers())))
	}
	consumers, err := consumersIn(ctx, s.db)
	for _, record := range consumers {
		own.Consumers = append(own.Consumers, string(record.Name))
	}
	return own, unlessDamage(err)
}

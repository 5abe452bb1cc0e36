package store

import "context"

// Status describes the whole store.
type Status struct {
	Head Cursor `json:"head"` // the newest cursor
	// Restored is 0 until a restore makes the inbox renumber its log, and then what it has added to every cursor.
	Restored Cursor `json:"restored"`
	Bytes    int64  `json:"bytes"` // all that is stored, which counts against the capacity
	// Remembered is the part of Bytes that deleting does not free: the streams' own records, and
	// what recognises the retries of their last messages, replies and files.
	Remembered int64 `json:"remembered"`
	Room       int64 `json:"room"` // bytes that it will still accept
	// LossClaims counts connections that showed a receipt for something that the
	// store does not have. Anyone can claim one falsely.
	LossClaims uint64 `json:"loss_claims"`
	// WorkBits is the proof of work that this process asks of a new stream, or 0.
	WorkBits uint8 `json:"work_bits"`
}

// Status returns the store's totals.
func (store *Store) Status(ctx context.Context) (Status, error) {
	log, err := store.newestCursor(ctx)
	if err != nil {
		return Status{}, err
	}
	sum := Status{Head: log.head + log.Numbering.shift(), Restored: log.Numbering.shift()}
	for _, s := range store.shards {
		part, err := transact(ctx, s.onlooker, operation{looks: true}, func(t *txn) (Status, error) {
			return Status{0, 0, t.Bytes, t.Remembered, t.free(), t.LossClaims, s.price(t)}, nil
		})
		if err != nil {
			return Status{}, err
		}
		sum = Status{
			sum.Head, sum.Restored, sum.Bytes + part.Bytes, sum.Remembered + part.Remembered, sum.Room + part.Room,
			sum.LossClaims + part.LossClaims, max(sum.WorkBits, part.WorkBits),
		}
	}
	return sum, nil
}

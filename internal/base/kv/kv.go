// Package kv is what the inbox asks of a database: an ordered map with durable
// transactions. A key's first byte, from 1 to 254, names its table, and no range
// holds keys of two tables.
package kv

import (
	"context"
	"errors"
)

// ScanBytes ends a scan early, once its values add up to this much.
const ScanBytes = 4 << 20

// ErrFull means that a transaction failed, and changed nothing, for lack of space.
var ErrFull = errors.New("the database is out of space")

// ErrUnavailable means that the database did not answer, and may later. A transaction
// may have taken effect.
var ErrUnavailable = errors.New("the database is unavailable")

// Pair is a key and its value.
type Pair struct{ Key, Value []byte }

// Reader reads. What it returns belongs to the caller.
type Reader interface {
	// Get returns nil if the key is absent.
	Get(ctx context.Context, key []byte) ([]byte, error)
	// Scan returns the first pairs in [from, to): at most limit, and none only if
	// the range is empty.
	Scan(ctx context.Context, from, to []byte, limit int) ([]Pair, error)
}

// Tx is a transaction. It reads its own writes.
type Tx interface {
	Reader
	// Put copies key and value.
	Put(key, value []byte)
	Delete(key []byte)
	DeleteRange(ctx context.Context, from, to []byte) error
	// Announce reaches Listen in other processes if the transaction commits.
	Announce(topic string)
	// Interrupted reports whether the database could have been replaced, by an old copy
	// or an empty one, since this process's last transaction.
	Interrupted() bool
}

// DB is a database. Its own Reader may see writes that are not yet durable.
type DB interface {
	Reader
	// Update runs change alone among all processes. It returns nil only once all
	// that change wrote, and all that it read, is durable. Keys that it is likely
	// to read are given in expect. Calls within one process must not overlap.
	Update(ctx context.Context, expect [][]byte, change func(Tx) error) error
	// Listen passes on other processes' announcements until ctx ends, and ""
	// whenever it may have missed some.
	Listen(ctx context.Context, heard func(topic string))
	// Free returns the bytes that its disk can still take, or the largest int64 if it cannot tell.
	Free() (int64, error)
	// Reclaim takes deleted values out of the database's files.
	Reclaim(ctx context.Context) error
	Close() error
}

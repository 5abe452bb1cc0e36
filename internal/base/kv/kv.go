// Package kv is what the inbox asks of a database: an ordered map with durable
// transactions. A key's first byte, from 1 to 254, names its table, and no range
// holds keys of two tables.
package kv

import (
	"context"
	"errors"
	"time"
)

const (
	// ScanBytes ends a scan early, once its values add up to this much.
	ScanBytes = 4 << 20
	// MaxNews is the most bytes in one item of news.
	MaxNews = 5000
	// Lanes is the most parts into which a shared database's streams are divided, each with its own turn.
	Lanes = 8
	// Onlooker is one more lane of a shared database, whose transactions only read. Each sees
	// the database as it was at one moment, and waits for no other unless it asks for all.
	Onlooker = Lanes
	// Seats is how many transactions may share turns at once, and MaxClaims the most that one may claim.
	Seats, MaxClaims = 12, 256
)

// SeldomRead are the tables whose rows are not worth a place in a cache: the index, keys, pieces and trails.
const SeldomRead = "egln"

// LogTable has only keys of one big-endian uint64, which mostly follow each other. Its newest rows are scanned all the time.
const LogTable = 'd'

// ErrNotAtHand means that a Peeker cannot answer from its memory.
var ErrNotAtHand = errors.New("the database would have to read its disk")

// The pieces of large bodies have a table of their own, and keys of one length. A database may keep them apart.
const (
	PieceTable    = 'l'
	PieceKeyBytes = 25
	PieceBytes    = 64 << 10 // at most
)

// ErrFull means that a transaction failed, and changed nothing, for lack of space.
var ErrFull = errors.New("the database is out of space")

// ErrUnavailable means that the database did not answer, and may later. A transaction
// may have taken effect.
var ErrUnavailable = errors.New("the database is unavailable")

// ErrNotNow means that Reclaim has done nothing, and should be called again later.
var ErrNotNow = errors.New("the database was reclaimed a moment ago")

// ErrDamaged means that a read needed a damaged part of the database. Other reads may succeed.
var ErrDamaged = errors.New("part of the store is damaged")

// ErrNoSoundReplica comes with the ErrDamaged of a replica whose peers are damaged too, so that none will take over.
var ErrNoSoundReplica = errors.New("every replica is damaged, but perhaps in different parts: first try again with the shard's leader stopped")

// ErrReadFailed comes with ErrDamaged if the disk has returned nothing, which unlike wrong bytes may pass.
var ErrReadFailed = errors.New("another try may succeed")

// ErrErasedAnyway comes with the ErrDamaged of a Reclaim that has left no deleted value.
var ErrErasedAnyway = errors.New("what was deleted has been erased all the same")

// DamageError is the ErrDamaged of a scan.
type DamageError struct {
	// Only is the key of the piece that stopped it, if no other row was passed over.
	Only  []byte
	Cause error
	// Before are the pairs up to the damage.
	Before []Pair
	// Resume searches for the first key after it from which the scan can go on.
	Resume func() ([]byte, error)
}

func (e *DamageError) Error() string { return ErrDamaged.Error() + ": " + e.Cause.Error() }
func (e *DamageError) Unwrap() error { return ErrDamaged }

// Pair is a key and its value.
type Pair struct{ Key, Value []byte }

// Reader reads. Each call is one round trip. The caller must not change what it returns.
type Reader interface {
	// Get returns the keys' values, with nil for one that is absent.
	Get(ctx context.Context, keys ...[]byte) ([][]byte, error)
	// Scan returns the first pairs in [from, to): at most limit, and none only if
	// the range is empty.
	Scan(ctx context.Context, from, to []byte, limit int) ([]Pair, error)
}

// Turn says which other transactions must wait for this one, among all processes: those
// of its own lane, or else all. Transactions that have Claims share their lane's turn, and wait
// for each other only if they have a claim or the Seat in common.
type Turn struct {
	Lane   int
	All    bool
	Claims []int32 // in order
	Seat   int
}

// Tx is a transaction that has its turn. Unless it is an onlooker, it also sees what other lanes
// commit meanwhile.
type Tx struct {
	Reader
	// Expected are the values of the keys that Update was told to expect.
	Expected [][]byte
	// Interrupted means that this process has lost sight of the database since its last
	// commit in this lane, so it could have been replaced by an old copy or an empty one.
	Interrupted bool
	// Instance changes when the database is known to have been restarted or loaded anew.
	Instance string
	// Copy changes only when it has been loaded anew. It is empty if the database cannot tell.
	Copy string
}

// Changes are what a transaction commits.
type Changes struct {
	// Writes hold each key at most once. A nil value deletes. Values other than pieces must never change afterwards.
	Writes []Pair
	// News reaches Listen in every process of a shared database, after the commit.
	News [][]byte
	// Greeting reaches them as part of the commit, if this process has sent no news for some seconds.
	// They may have taken it for gone, and would not miss it if it died between the commit and its news.
	Greeting []byte
}

// DB is a database. Its own Reader may see writes that are not yet durable.
type DB interface {
	Reader
	// Shared reports whether the database is a server, which other processes may use too.
	// One that is not shared has only lane 0, and reads from it cost little.
	Shared() bool
	// Update runs change in its turn, and commits what that returns. It returns nil only once
	// those changes, and all that change read, are durable. Within one process, calls for
	// the same lane must not overlap.
	Update(ctx context.Context, turn Turn, expect [][]byte, change func(Tx) (Changes, error)) error
	// Listen passes on news until ctx ends, and nil whenever it may have missed some.
	Listen(ctx context.Context, heard func(news []byte))
	// Free returns the bytes that its disk can still take, or the largest int64 if it cannot tell.
	Free() (int64, error)
	// Reclaim takes deleted values out of the database's files.
	Reclaim(ctx context.Context) error
	Close() error
}

// Peeker is a DB of this process's own that holds its busiest rows in memory.
type Peeker interface {
	// Peek shows those as the last durable commit has left them. look must not block, since commits wait for it.
	Peek(look func(Reader))
	// Cached reads as cheaply as a transaction does. It must not be asked for a key that a commit is writing.
	Cached() Reader
}

// Timekeeper is a DB on a server with a clock of its own.
type Timekeeper interface {
	// Clock returns how far that is ahead of this machine's, as of the last transaction to begin. It is zero before the first.
	Clock() (ahead time.Duration)
}

// Estimator is a DB whose Free may give the benefit of a doubt.
type Estimator interface {
	// KnownFree counts only space that has been measured.
	KnownFree() (int64, error)
}

package embedded

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
)

// ReplicaFolder is where a store's folder keeps all its data once it is one of several replicas. Open refuses such a folder.
const ReplicaFolder = "replica"

// maxEndedBytes bounds the slots that wait for a sync while new pieces take others, as when a whole copy replaces them all.
const maxEndedBytes = 4 << 20

var errReplica = errors.New("it is a replica, which can run only with its peers")

// Unsynced is a database whose writes are kept safe by another log. A crash may undo its last
// writes, each as a whole, back to a Sync. It is safe for concurrent use.
type Unsynced struct {
	kv.Reader
	db     *database
	cached sync.Mutex // keeps a read from caching what a write is changing
}

// OpenUnsynced is as Open.
func OpenUnsynced(files vfs.FS, dir string, memory int64, logger *slog.Logger) (*Unsynced, error) {
	return (*Tables)(nil).OpenUnsynced(files, dir, memory, logger)
}

// OpenUnsynced is like the function.
func (t *Tables) OpenUnsynced(files vfs.FS, dir string, memory int64, logger *slog.Logger) (*Unsynced, error) {
	db, err := t.open(files, dir, memory, true, logger)
	if err != nil {
		return nil, err
	}
	return &Unsynced{Reader: db, db: db}, nil
}

// Apply makes writes in their order. It takes keys that are in no table, too.
// After kv.ErrFull they may still be made, so the database must then be closed.
func (u *Unsynced) Apply(writes []kv.Pair) error {
	if u.db.disk.pieces.endedBytes() >= maxEndedBytes && slices.ContainsFunc(writes, func(w kv.Pair) bool { return isPieceKey(w.Key) && fillsASlot(w.Value) }) {
		if err := u.Sync(); err != nil {
			return err
		}
	}
	u.cached.Lock()
	defer u.cached.Unlock()
	return u.db.unlessStalled(func() error { return u.db.write(writes, pebble.NoSync) })
}

// GetCached is Get, for a transaction.
func (u *Unsynced) GetCached(ctx context.Context, keys ...[]byte) ([][]byte, error) {
	u.cached.Lock()
	defer u.cached.Unlock()
	return cachedReader{u.db, u.db.records}.Get(ctx, keys...)
}

// Page returns the first pairs in [from, to), of any tables and about so many bytes, and where to go on if there may be more.
func (u *Unsynced) Page(from, to []byte, bytes int) (_ []kv.Pair, next []byte, _ error) {
	const keyBytes = 64 // at most, about
	limit := 1 + bytes/keyBytes
	pairs, err := u.db.scan(from, to, limit, bytes)
	for _, pair := range pairs {
		bytes -= len(pair.Value)
	}
	if len(pairs) == limit || bytes <= 0 {
		next = kv.After(pairs[len(pairs)-1].Key)
	}
	return pairs, next, err
}

// Sync makes all earlier writes durable.
func (u *Unsynced) Sync() error {
	return u.db.unlessStalled(func() error { return u.db.use(u.db.sync) })
}

// Free is as in kv.DB.
func (u *Unsynced) Free() (int64, error) { return u.db.Free() }

// Reclaim is as in kv.DB.
func (u *Unsynced) Reclaim(ctx context.Context) error { return u.db.Reclaim(ctx) }

// Close syncs too.
func (u *Unsynced) Close() error { return u.db.Close() }

// FilesIn returns the names of a database's files in dir, other than its lock.
func FilesIn(files vfs.FS, dir string) ([]string, error) {
	names, err := files.List(dir)
	return slices.DeleteFunc(names, func(name string) bool {
		return !isPebbles(name) && name != witnessName && name != piecesName && !strings.HasPrefix(name, ballastPrefix)
	}), err
}

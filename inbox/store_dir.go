package inbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

func exists(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

// shardDir returns the folder of a shard, from 0, be it a lone store or a replica.
func (c Config) shardDir(shard int) string {
	if c.Shards <= 1 {
		return filepath.Join(c.Dir, storeDir)
	}
	return filepath.Join(c.Dir, storeDir, fmt.Sprint("shard-", shard+1))
}

// embeddedStores returns the most that a process has open. Any machine may come to hold every shard.
func (c Config) embeddedStores() int { return max(1, c.Shards) }

const othersRights = 0o007

// prepareStoreDir refuses settings under which an empty store would be begun beside the real one.
func (c Config) prepareStoreDir() error {
	dir := filepath.Join(c.Dir, storeDir)
	if err := c.checkMounted(dir); err != nil {
		return err
	} else if err := config.MakeDir(dir); err != nil {
		return err
	} else if info, err := os.Stat(dir); err == nil && info.Mode()&othersRights != 0 { // as the top of a disk has
		if err := os.Chmod(dir, info.Mode()&^othersRights); err != nil {
			c.Logger.Warn("other users of this machine may be able to read the store", "error", err)
		}
	}
	single, err := embedded.FilesIn(vfs.Default, dir)
	switch {
	case exists(dir, embedded.RestoringName):
		return fmt.Errorf("%s: %w", dir, embedded.ErrRestoring)
	case !c.isReplicated() && exists(c.Dir, peerFile):
		return fmt.Errorf("%s holds replicas, but %s names no peers: put them back", dir, ConfigFile)
	case c.Shards > 1 && (len(single) > 0 || exists(dir, embedded.ReplicaFolder)):
		return fmt.Errorf("%s was made with one shard, and that cannot change: set shards = 1", dir)
	case c.Shards <= 1 && len(shardsIn(dir)) > 0:
		return fmt.Errorf("%s was made with several shards, and that cannot change: put the setting shards back", dir)
	}
	return err
}

// takeStoreDir keeps a start and a restore apart, whichever shards are there. A store with one shard takes that lock itself, so there is then none.
func (c Config) takeStoreDir() (*pebble.Lock, error) {
	dir := filepath.Join(c.Dir, storeDir)
	if err := c.prepareStoreDir(); err != nil || c.Shards <= 1 && !exists(dir, draftDir) {
		return nil, err
	}
	lock, err := pebble.LockDirectory(dir, vfs.Default)
	if err != nil {
		return nil, fmt.Errorf("%s is in use, so see whether another inbox, a restore or an import runs there: %w", dir, err)
	} else if c.Shards <= 1 {
		return nil, lock.Close()
	}
	return lock, nil
}

// ErrNoStore means that a lone inbox's store, or a shard of it, is missing. Only [Init] and [BeginEmpty] make one.
var ErrNoStore = errors.New("the inbox has no store")

// openEmbedded opens a lone inbox's shards. It writes nothing where one is missing, unless c.beginsEmpty.
func (c Config) openEmbedded(ctx context.Context) (dbs []kv.DB, _ error) {
	var missing []string
	for shard := range c.embeddedStores() {
		db, begun, err := c.findShard(ctx, shard)
		if db != nil {
			dbs = append(dbs, db)
		}
		if err != nil {
			return nil, errors.Join(err, closeAll(dbs))
		} else if !begun {
			missing = append(missing, c.shardDir(shard))
		}
	}
	if !c.beginsEmpty && missing != nil {
		return nil, errors.Join(fmt.Errorf("%w in %s: put it back, or use `lanternpost inbox restore`; to go on without it, use `lanternpost inbox resume --empty`, or inbox.BeginEmpty in Go",
			ErrNoStore, strings.Join(missing, " and ")), closeAll(dbs))
	}
	return dbs, nil
}

// findShard may return a database with an error.
func (c Config) findShard(ctx context.Context, shard int) (_ kv.DB, begun bool, _ error) {
	names, err := embedded.FilesIn(vfs.Default, c.shardDir(shard))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, false, err
	} else if len(names) == 0 && !c.beginsEmpty && !exists(c.shardDir(shard), embedded.ReplicaFolder) {
		return nil, false, nil
	} else if err := embedded.NoteEarlierCopy(c.shardDir(shard), c.shardDir(shard)); err != nil {
		return nil, false, err
	}
	db, err := c.openShard(shard)
	if err == nil {
		begun, err = store.HasBegun(ctx, db)
	}
	return db, begun, err
}

func (c Config) openShard(shard int) (kv.DB, error) {
	if err := config.MakeDir(c.shardDir(shard)); err != nil {
		return nil, err
	}
	return c.tables.Open(vfs.Default, c.shardDir(shard), c.budget().store/int64(c.embeddedStores()), c.Logger)
}

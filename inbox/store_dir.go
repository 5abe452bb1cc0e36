package inbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

const (
	emptySign = replica.EmptySign
	// usedFile is in the folder of an inbox whose own store has served, so that it outlasts the loss of the whole store.
	usedFile = "store.used"
)

func exists(path ...string) bool {
	_, err := os.Stat(filepath.Join(path...))
	return err == nil
}

func (c Config) mayBeginEmpty(shard int) bool { return exists(c.shardDir(shard), emptySign) }

// shardDir returns the folder of a shard, from 0, be it a lone store or a replica.
func (c Config) shardDir(shard int) string {
	if c.Shards <= 1 {
		return filepath.Join(c.Dir, storeDir)
	}
	return filepath.Join(c.Dir, storeDir, fmt.Sprint("shard-", shard+1))
}

// embeddedStores returns the most that any of the inbox's processes has open.
func (c Config) embeddedStores() int {
	if !c.isReplicated() {
		return max(1, c.Shards)
	}
	held := make([]int, len(c.Peers))
	for _, places := range replica.Place(len(c.Peers), c.Shards) {
		for _, place := range places {
			held[place]++
		}
	}
	return slices.Max(held)
}

// prepareStoreDir refuses settings under which an empty store would be begun beside the real one.
func (c Config) prepareStoreDir() error {
	dir := filepath.Join(c.Dir, storeDir)
	if err := c.checkMounted(dir); err != nil {
		return err
	} else if err := config.MakeDir(dir); err != nil {
		return err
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

// openEmbedded opens a lone inbox's shards.
func (c Config) openEmbedded(ctx context.Context) (dbs []kv.DB, _ error) {
	if err := c.prepareStoreDir(); err != nil {
		return nil, err
	} else if err := c.refuseLostShards(ctx); err != nil {
		return nil, err
	}
	for shard := range c.embeddedStores() {
		db, err := c.openShard(shard)
		if err != nil {
			return nil, errors.Join(err, closeAll(dbs))
		}
		dbs = append(dbs, db)
		_ = os.Remove(filepath.Join(c.shardDir(shard), emptySign)) // there is seldom one
	}
	return dbs, nil
}

func (c Config) openShard(shard int) (kv.DB, error) {
	if err := config.MakeDir(c.shardDir(shard)); err != nil {
		return nil, err
	}
	return embedded.Open(vfs.Default, c.shardDir(shard), c.budget().store/int64(c.embeddedStores()), c.Logger)
}

func (c Config) noteUse() {
	if exists(c.Dir, usedFile) {
		return
	} else if err := config.WriteAtomic(filepath.Join(c.Dir, usedFile), nil, 0o600); err != nil {
		c.Logger.Warn("could not write to the inbox's folder, so a later start would not refuse to go on without the store", "error", err)
	}
}

// refuseLostShards fails if a shard is missing, and the folder or another shard shows that the inbox has run. It does not run until all have been made.
func (c Config) refuseLostShards(ctx context.Context) error {
	var found []int
	var missing []string
	for shard := range c.embeddedStores() {
		switch names, err := embedded.FilesIn(vfs.Default, c.shardDir(shard)); {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		case len(names) > 0 || exists(c.shardDir(shard), embedded.ReplicaFolder):
			found = append(found, shard)
		case !c.mayBeginEmpty(shard):
			missing = append(missing, c.shardDir(shard))
		}
	}
	used := exists(c.Dir, usedFile)
	for i := 0; i < len(found) && missing != nil && !used; i++ {
		db, err := c.openShard(found[i])
		if err != nil {
			return err
		}
		used, err = store.CheckOrdinal(ctx, db, found[i], c.Shards)
		if err := errors.Join(err, db.Close()); err != nil {
			return err
		}
	}
	if used && missing != nil {
		return fmt.Errorf("opening the store: it has lost what was in %s: put that back, or restore a backup; to give it up, make an empty file %s there",
			strings.Join(missing, " and "), emptySign)
	}
	return nil
}

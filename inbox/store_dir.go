package inbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/kv"
)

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
	has := func(path string) bool { _, err := os.Stat(path); return err == nil }
	single, err := embedded.FilesIn(vfs.Default, dir)
	switch {
	case has(filepath.Join(dir, embedded.RestoringName)):
		return fmt.Errorf("%s: %w", dir, embedded.ErrRestoring)
	case !c.isReplicated() && has(filepath.Join(c.Dir, peerFile)):
		return fmt.Errorf("%s holds replicas, but %s names no peers: put them back", dir, ConfigFile)
	case c.Shards > 1 && (len(single) > 0 || has(filepath.Join(dir, embedded.ReplicaFolder))):
		return fmt.Errorf("%s was made with one shard, and that cannot change: set shards = 1", dir)
	case c.Shards <= 1 && has(Config{Dir: c.Dir, Shards: 2}.shardDir(0)):
		return fmt.Errorf("%s was made with several shards, and that cannot change: put the setting shards back", dir)
	}
	return err
}

// openEmbedded opens a lone inbox's shards.
func (c Config) openEmbedded() (dbs []kv.DB, _ error) {
	if err := c.prepareStoreDir(); err != nil {
		return nil, err
	}
	for shard := range c.embeddedStores() {
		if err := config.MakeDir(c.shardDir(shard)); err != nil {
			return nil, errors.Join(err, closeAll(dbs))
		}
		db, err := embedded.Open(vfs.Default, c.shardDir(shard), c.budget().store/int64(c.embeddedStores()), c.Logger)
		if err != nil {
			return nil, errors.Join(err, closeAll(dbs))
		}
		dbs = append(dbs, db)
	}
	return dbs, nil
}

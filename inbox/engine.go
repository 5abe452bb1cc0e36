package inbox

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
)

// engine is what a store runs on: databases, or else a machine's replicas.
type engine struct {
	dbs      []kv.DB
	counts   *syncCounts // of an inbox in a folder
	copied   []bool
	dirs     []string     // of a lone inbox's shards
	lock     *pebble.Lock // or nil
	host     *replica.Host
	replicas route.Replicas
}

func (c *Config) openEngine(ctx context.Context) (e engine, err error) {
	defer c.warnOfStoresAside()
	if err = c.removeDraft(); err == nil && c.isReplicated() {
		err = c.setOutgrownAside()
	}
	if err != nil {
		return e, err
	}
	lock, err := c.takeStoreDir()
	if err != nil {
		return e, err
	} else if c.isReplicated() {
		e, err = c.startReplicas(ctx)
	} else {
		e, err = c.openLone(ctx)
	}
	if err != nil {
		return engine{}, errors.Join(err, engine{lock: lock}.release())
	}
	e.lock = lock
	return e, nil
}

func (c Config) openLone(ctx context.Context) (engine, error) {
	dbs, err := c.openEmbedded(ctx)
	if err != nil {
		return engine{}, err
	}
	e := engine{dbs: dbs, counts: c.openCounts(false)}
	for shard := range dbs {
		e.dirs = append(e.dirs, c.shardDir(shard))
	}
	if e.copied, err = c.copiedShards(); err != nil {
		return engine{}, errors.Join(err, e.close())
	}
	return e, nil
}

func (e engine) shards() int { return len(e.dbs) + len(e.replicas.Groups) }

// openStore takes over the engine, even if it fails.
func (e engine) openStore(ctx context.Context, options store.Options) (*store.Store, error) {
	if e.counts != nil {
		options.Copied, options.Counted, options.OnSync = e.copied, e.counts.of, e.counts.note
	}
	if e.host != nil {
		return store.OpenReplicated(e.replicas, options), nil
	}
	opened, err := store.Open(ctx, e.dbs, options)
	if err != nil {
		return nil, errors.Join(err, e.release())
	}
	for shard, dir := range e.dirs { // before anything can be deleted
		if !exists(dir, embedded.CutName) {
			continue
		} else if err := opened.FindLostBodies(ctx, shard); err != nil {
			options.Logger.Warn("could not tell every source of the files that are gone; the next start tries again", "error", err)
		} else {
			_ = os.Remove(filepath.Join(dir, embedded.CutName)) // or else it does so too
		}
	}
	return opened, nil
}

func (e engine) close() error {
	if e.host != nil {
		return errors.Join(e.host.Close(), e.release())
	}
	return errors.Join(closeAll(e.dbs), e.release())
}

// release follows the closing of the databases or the replicas.
func (e engine) release() error {
	if e.lock == nil {
		return e.counts.close()
	}
	return errors.Join(e.counts.close(), e.lock.Close())
}

func closeAll(dbs []kv.DB) (err error) {
	for _, db := range dbs {
		err = errors.Join(err, db.Close())
	}
	return err
}

package inbox

import (
	"context"
	"errors"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/kv"
)

// engine is what a store runs on: databases, or else a machine's replicas.
type engine struct {
	dbs      []kv.DB
	counts   *syncCounts // of an inbox in a folder
	copied   []bool
	host     *replica.Host
	replicas route.Replicas
}

func (c *Config) openEngine(ctx context.Context) (engine, error) {
	defer c.warnOfStoresAside()
	if err := c.removeDraft(); err != nil {
		return engine{}, err
	} else if c.isReplicated() {
		return c.startReplicas(ctx)
	}
	dbs, err := c.openEmbedded(ctx)
	if err != nil {
		return engine{}, err
	}
	e := engine{dbs: dbs, counts: c.openCounts()}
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
		return nil, errors.Join(err, e.counts.close())
	}
	return opened, nil
}

func (e engine) close() error {
	if e.host != nil {
		return errors.Join(e.host.Close(), e.counts.close())
	}
	return errors.Join(closeAll(e.dbs), e.counts.close())
}

func closeAll(dbs []kv.DB) (err error) {
	for _, db := range dbs {
		err = errors.Join(err, db.Close())
	}
	return err
}

package inbox

import (
	"context"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/replica"
	"lanternpost/inbox/internal/store/route"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/kv"
)

// engine is what a store runs on: databases, or else a machine's replicas.
type engine struct {
	dbs      []kv.DB
	host     *replica.Host
	replicas route.Replicas
}

func (c *Config) openEngine(ctx context.Context, identity *keys.Identity) (engine, error) {
	defer c.warnOfStoresAside()
	if err := c.removeDraft(); err != nil {
		return engine{}, err
	} else if c.isReplicated() {
		return c.startReplicas(ctx)
	}
	dbs, err := openDatabases(ctx, *c, identity)
	return engine{dbs: dbs}, err
}

func (e engine) shards() int { return len(e.dbs) + len(e.replicas.Groups) }

// openStore takes over the engine, even if it fails.
func (e engine) openStore(ctx context.Context, options store.Options) (*store.Store, error) {
	if e.host != nil {
		return store.OpenReplicated(e.replicas, options), nil
	}
	return store.Open(ctx, e.dbs, options)
}

func (e engine) close() error {
	if e.host != nil {
		return e.host.Close()
	}
	return closeAll(e.dbs)
}

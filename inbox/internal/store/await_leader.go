package store

import (
	"context"
	"time"

	"lanternpost/inbox/internal/store/route"
)

// AwaitLeader waits as a call would for a shard, counted from 1, to be served. Any other number needs no wait.
func (store *Store) AwaitLeader(ctx context.Context, shard int) error {
	if store.replicas == nil || shard < 1 || shard > store.count {
		return nil
	}
	_, err := store.replicas.Router.Await(ctx, shard-1, time.Now().Add(route.Patience))
	return err
}

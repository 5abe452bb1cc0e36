package store

import "context"

// upgradeInPlace adds what the rows of an earlier format lack, before the process serves.
func (s *shard) upgradeInPlace(ctx context.Context) error { return s.listOldArrivals(ctx) }

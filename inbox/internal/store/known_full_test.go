//go:build knownbugs

package store

import "testing"

func TestKnownBugAFullShardStallsItsService(t *testing.T) { drainFullShard(t, 16_000) }

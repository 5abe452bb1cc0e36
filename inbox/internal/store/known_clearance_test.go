//go:build knownbugs

package store

import "testing"

func TestKnownBugAStoppedShardKeepsItsEvidence(t *testing.T) {
	if held, _ := callBesideAnOldShard(t, 3*clearancePatience); !held {
		t.Error("a shard serves although another is old")
	}
}

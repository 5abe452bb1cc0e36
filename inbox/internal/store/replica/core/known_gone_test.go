//go:build knownbugs

package core

import "testing"

// Both copies of a write go back to snapshots, and the third replica has seen nothing since those were taken.
func TestKnownBugEveryCopyIsGoneUnseenByTheThird(t *testing.T) {
	if s := afterTwoReboots(0, true); !s.outcome() {
		t.Fatalf("the shard is not held: %v", s.failure)
	}
}

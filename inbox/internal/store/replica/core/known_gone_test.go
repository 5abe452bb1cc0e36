//go:build knownbugs

package core

import "testing"

// The second copy of a write goes back to a snapshot, which leaves no evidence, and the first never learnt of its commit.
func TestKnownBugEveryCopyIsGoneButAnUnsureOne(t *testing.T) {
	loseALastWrite(t, (*machine).startOn)
}

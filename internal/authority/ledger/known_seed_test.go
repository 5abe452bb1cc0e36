//go:build knownbugs

package ledger

import "testing"

// By leaving out honest votes, liars put off the seed of stand-ins.
func TestKnownBugLiarsPutOffTheSeed(t *testing.T) {
	checkLiars(t, func(c *council) *State { return c.epoch(c.genesis) })
}

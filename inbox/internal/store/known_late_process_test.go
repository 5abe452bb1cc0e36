//go:build knownbugs

package store

import "testing"

// The last lost reply is posted again under its key, which hides the one before it.
func TestKnownBugALateProcessCountsNoLostReply(t *testing.T) {
	checkLateProcess(t, []string{"x", "c"}, 1, 2)
}

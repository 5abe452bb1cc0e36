//go:build knownbugs && unix

package postgres

import "testing"

// The inbox's role cannot see how far a standby without a slot is, so it believes two waits in a row.
func TestKnownBugAnythingIsAStandby(t *testing.T) {
	t.Parallel()
	commitPastArchivers(t, 2)
}

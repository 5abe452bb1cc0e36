//go:build knownbugs

package inbox

import (
	"slices"
	"testing"
)

// See journal/bug-fetched-file-waits-after-restore.md.
func TestKnownBugFetchedFileWaitsAfterRestore(t *testing.T) {
	checkDownloadsAfterRestore(t, newRestorable(t), slices.Repeat([]bool{true}, 13))
}

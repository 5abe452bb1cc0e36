//go:build knownbugs

package page

import (
	"testing"

	"lanternpost/internal/lab/testkit"
)

// The page sees the same as in TestThePageErasesNoFileThatItCanNoLongerOpen.
func TestKnownBugPageCannotForget(t *testing.T) {
	n := begun(t)
	testkit.Must(0, n.command().SetPassphrase("five words"))
	n.call(200, "POST /api/forget", "")
	n.expectEmptyHome()
}

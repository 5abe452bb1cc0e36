//go:build knownbugs

package authority

import (
	"strings"
	"testing"
	"testing/synctest"
)

// Three relays of ten run beyond a cut that nothing crosses.
func TestKnownBugCutOffQuorumUnlists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if vote := voteAfterACut(t, "aaaaaaaccc", 0); strings.Contains(vote, "-") {
			t.Errorf("it votes %s", vote)
		}
	})
}

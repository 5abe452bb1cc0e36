//go:build knownbugs

package authority

import (
	"testing"
	"time"

	"lanternpost/internal/directory/consensus"
)

// The third release kept no descriptor of an unlisted relay, and its relays call in only for a new consensus.
// If the archive lists no relay either, only the registry is left.
func TestKnownBugEmptyConsensusWaitsForOldRelays(t *testing.T) {
	if _, most := newRegistry(time.Hour).vouchers(&consensus.Document{}, 7); !most {
		t.Error("after a consensus that lists no relay, it votes only once a relay has called in")
	}
}

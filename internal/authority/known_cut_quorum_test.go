//go:build knownbugs

package authority

import (
	"testing"
	"time"
)

// Three authorities hear each other and one relay, for longer than they wait. All the other relays run.
func TestKnownBugCutOffQuorumUnlists(t *testing.T) {
	n, _, cutAt := cutQuorum(t, false)
	for time.Since(cutAt) < 2*cutAbsences*testAbsence {
		n.advance(1)
	}
	for epoch, doc := range n.seen {
		if len(doc.Relays) != testRelays {
			t.Fatalf("epoch %d lists %d of %d relays", epoch, len(doc.Relays), testRelays)
		}
	}
}

//go:build knownbugs

package replay

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/testkit/exact"
)

// The other exit's line would carry all of these files in 15 s.
func TestKnownBugFilesWaitAtAFullExit(t *testing.T) {
	r := PlayMessages(t, Config{
		Scenario: Small{Entries: 2, Exits: 2}.With(Flow{Users: 24, Bytes: 1_500_000}), Changes: []string{"exit0 mbit=0.5"},
		Seed: exact.Seed(t), Drain: 20 * time.Minute,
	})
	if longest, other := slices.Max(r.Waits), r.Link("exit1"); longest > time.Minute {
		t.Errorf("a file took %v, while the other exit carried %.1f of its %.0f Mbit/s", longest, other.UpMbit, other.Mbit)
	}
}

package replay

import (
	"slices"
	"testing"
	"time"

	"lanternpost/internal/lab/exact"
)

func TestFilesLeaveAShrunkenExitOnlyWithTwoExits(t *testing.T) {
	t.Parallel()
	for _, two := range []bool{false, true} {
		result := PlayMessages(t, Config{
			Scenario: Small{Entries: 2, Exits: 2}.With(Flow{Users: 12, Bytes: 1_500_000}), Changes: []string{"exit0 mbit=0.5"},
			Seed: exact.Seed(t), TwoExits: two, Drain: 10 * time.Minute,
		})
		// One file alone takes 24 s at that exit.
		if longest := slices.Max(result.Waits); len(result.Violations) > 0 || two != (longest < 24*time.Second) {
			t.Errorf("with TwoExits %v, a file took %v; broken promises: %v", two, longest, result.Violations)
		}
	}
}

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

// The exit's CPU just carries the first crowd, and no line is full.
func TestKnownBugAShortCPULosesGoodput(t *testing.T) {
	const end = 30 * time.Second
	play := func(users int) (mbit float64, longest time.Duration) {
		r := PlayMessages(t, Config{
			Scenario: Small{Entries: 2, Mbit: 100}.With(
				Flow{Users: users, Bytes: 300_000, Gap: 10 * time.Second, To: end},
				Flow{Users: users, Bytes: 300, Gap: 2 * time.Second, To: end},
			),
			Changes: []string{"exit0 cpu=1ms"}, Seed: exact.Seed(t), Drain: 10 * time.Minute,
		})
		return r.Between(10*time.Second, end).CarriedMbit, slices.Max(r.Waits)
	}
	full, _ := play(30)
	if overloaded, longest := play(130); overloaded < 0.85*full {
		t.Errorf("goodput fell from %.1f to %.1f Mbit/s, and an attachment took %v", full, overloaded, longest)
	}
}

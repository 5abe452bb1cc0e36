//go:build knownbugs

package survey

import "testing"

// On a crowded machine, a relay of 1 Mbit/s can lose this much of a drill of 150 ms.
func TestKnownBugShortDrillsShrinkSlowRelays(t *testing.T) { checkLateRelay(t, 0.7) }

package survey

import (
	"slices"
	"testing"

	"lanternpost/internal/authority/weights"
	"lanternpost/internal/base/keys"
)

// The machine stands still during the claims' drills, and afterwards loses a part of each drill to late starts.
func TestAFoundingThatListsNobodyBeginsAgainFromTheClaims(t *testing.T) {
	b := newBench(t).addHonest(3)
	b.tamper = scale(func(_, _ keys.ID) float64 { return 0.001 })
	b.found()
	b.tamper = scale(func(_, _ keys.ID) float64 { return 0.7 })
	b.Recall()
	if b.found(); slices.ContainsFunc(b.current, func(r *subject) bool { return r.readings.level() < weights.LeastCapacityKbit }) {
		t.Error("a relay has still proved too little to be listed")
	}
}

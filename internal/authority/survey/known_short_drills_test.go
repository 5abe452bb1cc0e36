//go:build knownbugs

package survey

import (
	"testing"

	"lanternpost/internal/base/keys"
)

// A relay that starts 40 ms late loses about a quarter of a drill of 150 ms, whatever it is asked for.
func TestKnownBugShortDrillsShrinkSlowRelays(t *testing.T) {
	b := newBench(t).addHonest(12).found()
	late := b.ids(7, 8)[0]
	b.tamper = scale(func(relay, peer keys.ID) float64 { return 1 - 0.25*count[float64](relay == late || peer == late) })
	b.run(40)
	if counts := b.counts(late); counts < 0.7 {
		t.Errorf("it counts %.2f of its line", counts)
	}
}

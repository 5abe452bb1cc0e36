//go:build knownbugs

package inbox

import "testing"

// The state has no print of its first texts, so a rival store's look just like them.
func TestKnownBugUpgradeHidesLossOfAPlace(t *testing.T) {
	r := newRestorable(t)
	empty, begun := r.snapshot(), r.newState()
	r.sendAll(begun, "t140")
	r.backUp()
	empty()
	k := r.convert(r.sendAll(begun, keysUpTo("t", 140)...))
	r.restore()
	if _, loss := k.connect(); loss.Messages.Has(140) {
		t.Errorf("the inbox has message 140 as its first, and the source was told: %v", &loss)
	}
}

//go:build knownbugs

package inbox

import "testing"

func TestKnownBugALossCastsDoubtOnTheRest(t *testing.T) {
	r := newResender(t)
	old := stored(r.stream)
	check(r.send(r.stream, "two"))
	r.backUp()
	check(r.send(r.stream, "three"))
	r.leapFrom(old)
	if loss := r.after(r.restore); loss.EarlierMessages {
		t.Errorf("only message 3 is gone, but the source is told: %v", &loss)
	}
}

//go:build knownbugs

package inbox

import "testing"

func TestKnownBugNeedlessWarningsOfRepeats(t *testing.T) {
	r := newRestorable(t)
	state := r.asker()
	r.backUp()
	r.postMany(state.ID(), 1, "lost")
	source := r.resume(state)
	r.takeAll(source)
	r.restore()
	if source, loss := r.comeBack(stored(source)); loss.RepliesMayRepeat && r.takeAll(source) == nil {
		t.Error("a stream that would recognise its only reply is warned of repeats")
	}
}

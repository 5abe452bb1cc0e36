//go:build knownbugs

package inbox

import (
	"testing"
)

func TestKnownBugEveryCopyIsGone(t *testing.T) {
	r := newRestorable(t)
	state := r.asker()
	r.backUp()
	r.postMany(state.ID(), 1, "Do not come.")
	r.restore()
	if source, loss := r.comeBack(state); r.takeAll(source) == nil && loss == (lossTold{}) {
		t.Error("a confirmed reply is gone, and its source is told nothing")
	}
}

func TestKnownBugOldCopyUntold(t *testing.T) {
	r := newRestorable(t)
	old := r.asker()
	r.backUp()
	other := r.resume(old)
	check(r.send(other, "the tip"))
	check(other.Close())
	r.restore()
	if _, loss := r.comeBack(old); loss == (lossTold{}) {
		t.Error("a saved message is gone, and the copy that remains is told nothing")
	}
}

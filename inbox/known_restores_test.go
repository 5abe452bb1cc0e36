//go:build knownbugs

package inbox

import (
	"slices"
	"testing"

	"lanternpost/internal/message"
)

func TestKnownBugRepliesVanish(t *testing.T) {
	r := newRestorable(t)
	state := r.asker()
	r.backUp()
	r.postMany(state.ID(), 1, "Do not come.")
	r.restore()
	if source, loss := r.comeBack(state); r.takeAll(source) == nil && loss == (message.LossError{}) {
		t.Error("a confirmed reply is gone, and its source is told nothing")
	}
}

func TestKnownBugRestoreUndoesDeletions(t *testing.T) {
	r := newRestorable(t)
	state, banned := r.asker(), r.asker()
	reply := r.postMany(state.ID(), 1, "Come at six.")[0]
	r.backUp()
	check(r.Withdraw(r.ctx, state.ID(), reply))
	check(r.DeleteStream(r.ctx, banned.ID()))
	check(r.Ban(r.ctx, banned.ID(), true))
	r.restore()
	if len(r.all()) > 1 {
		t.Error("a deleted message is back")
	}
	if slices.Contains(r.takeAll(r.resume(state)), "Come at six.") {
		t.Error("a withdrawn reply is delivered")
	}
	if r.send(r.resume(banned), "more") == nil {
		t.Error("a banned source is served")
	}
}

func TestKnownBugRepliesRepeat(t *testing.T) {
	r := newRestorable(t)
	state := r.asker()
	r.postMany(state.ID(), 1, "first")
	r.backUp()
	r.postMany(state.ID(), message.MaxRecent, "lost")
	source := r.resume(state)
	r.takeAll(source)
	r.restore()
	source, _ = r.comeBack(stored(source))
	if again := r.takeAll(source); again != nil {
		t.Errorf("the app is given %q again", again)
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
	if _, loss := r.comeBack(old); loss == (message.LossError{}) {
		t.Error("a saved message is gone, and the copy that remains is told nothing")
	}
}

//go:build knownbugs

package inbox

import (
	"errors"
	"testing"

	"lanternpost/internal/message"
)

// Each start of the inbox begins a series of replies, and an app's state remembers 32.
func TestKnownBugRepliesRepeat(t *testing.T) {
	r := newRestorable(t)
	source := r.source()
	check(errors.Join(r.send(source, "tip"), source.Close()))
	state := stored(source)
	must(r.Reply(r.ctx, state.ID(), []byte("the first reply"), ""))
	restore := r.snapshot()
	for range message.MaxSeries + 1 {
		r.restart()
		must(r.Reply(r.ctx, state.ID(), []byte("a later one"), ""))
	}
	source = r.resume(state)
	for range message.MaxSeries + 2 {
		must(source.Receive(r.ctx))
	}
	check(source.Close())
	restore()
	if source, _ = r.comeBack(stored(source)); must(source.Waiting(r.ctx)) != 0 {
		t.Errorf("%q came again", must(source.Receive(r.ctx)).Body)
	}
}

package inbox

import (
	"testing"

	"lanternpost/internal/message"
)

// leapFrom has an old state meet a fork, and so leap over what was sent since.
func (r *resender) leapFrom(old message.State) {
	r.stream = r.resume(old)
	r.wantError(r.send(r.stream, "another"), message.ErrForked)
	r.stream = r.resume(stored(r.stream))
}

func TestALossThatTakesAWholeLeapIsExact(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	r.backUp()
	old := stored(r.stream)
	check(r.send(r.stream, "two", "three"))
	r.leapFrom(old)
	if loss, want := r.after(r.restore), (lossTold{FirstMessage: 2, LastMessage: 3}); loss != want {
		t.Errorf("only messages 2 and 3 are gone, but the source is told: %v", loss)
	}
}

func TestALossThatSparesALeapIsExact(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	old := stored(r.stream)
	check(r.send(r.stream, "two", "three"))
	r.stream = r.resume(old)
	r.wantError(r.send(r.stream, "another"), message.ErrForked)
	r.stream = r.resume(stored(r.stream))
	r.backUp()
	check(r.send(r.stream, "four"))
	if loss := r.after(r.restore); loss != (lossTold{FirstMessage: 4, LastMessage: 4}) {
		t.Errorf("only message 4 is gone, but the source is told: %v", loss)
	}
}

// The state has no print of the store's second text, which may therefore be its third.
func TestALossFromWithinALeapIsUnchecked(t *testing.T) {
	t.Parallel()
	r := newResender(t)
	old := stored(r.stream)
	check(r.send(r.stream, "two"))
	r.backUp()
	check(r.send(r.stream, "three"))
	r.leapFrom(old)
	check(r.stream.Close())
	r.restore()
	r.convert(stored(r.stream)).expectLoss("[] [] unchecked [[2 3]] []")
}

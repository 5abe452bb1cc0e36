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
	if loss, want := r.after(r.restore), (message.LossError{FirstMessage: 2, LastMessage: 3}); loss.Error() != want.Error() {
		t.Errorf("only messages 2 and 3 are gone, but the source is told: %v", &loss)
	}
}

//go:build knownbugs

package inbox

import (
	"testing"

	"lanternpost/internal/message"
)

func TestKnownBugALossCastsDoubtOnTheRest(t *testing.T) {
	r := newResender(t)
	r.backUp()
	old := stored(r.stream)
	check(r.send(r.stream, "two", "three"))
	r.stream = r.resume(old)
	r.wantError(r.send(r.stream, "another"), message.ErrForked)
	r.stream = r.resume(stored(r.stream))
	if loss := r.after(r.restore); loss != (message.LossError{FirstMessage: 2, LastMessage: 3}) {
		t.Errorf("only messages 2 and 3 are gone, but the source is told: %v", &loss)
	}
}

package inbox

import (
	"slices"
	"testing"

	"lanternpost/internal/message"
)

// The list has the reply at the loss, and has dropped it by the time that the service posts it again.
func TestAReplyThatIsPostedAgainLateComesOnlyAfterAWarning(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	state := r.asker()
	r.backUp()
	must(r.Reply(r.ctx, state.ID(), []byte("lost"), "key"))
	source := r.resume(state)
	r.takeAll(source)
	r.restore()
	source, loss := r.comeBack(stored(source))
	check(r.send(source, slices.Repeat([]string{"more"}, message.MaxRecent)...))
	must(r.Reply(r.ctx, state.ID(), []byte("lost"), "key"))
	if again := r.takeAll(source); again != nil && !loss.RepliesMayRepeat {
		t.Errorf("the app is given %q again, with no warning", again)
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
	if loss := r.after(r.restore); loss != (message.LossError{FirstMessage: 4, LastMessage: 4}) {
		t.Errorf("only message 4 is gone, but the source is told: %v", &loss)
	}
}

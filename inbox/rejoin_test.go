package inbox

import (
	"errors"
	"slices"
	"testing"

	"lanternpost/internal/message"
)

// convert takes over a state that has no ledger.
func (r *rig) convert(state message.State) *keeper {
	k, kept := r.keeperOf(state), message.EarlierRecords{}
	kept.Files = slices.DeleteFunc(state.Recent(), func(item message.Item) bool { return item.Kind != message.ItemFile })
	kept.FileCount = uint64(len(kept.Files))
	if len(state.Recent()) > message.MaxRecent/2 || state.Marks.Has(message.OldMark) {
		kept.FileCount = max(kept.FileCount, state.File.Number)
	}
	for i := range kept.Files {
		kept.Files[i].Number = kept.FileCount - uint64(len(kept.Files)-1-i)
	}
	k.ledger.CarryOn(state, kept)
	return k
}

// comeBack resumes a stored state as an app does: it notes a loss, and resumes again.
func (r *rig) comeBack(state message.State) (*message.Stream, lossTold) {
	source, loss := r.convert(state).connect()
	must(source.Welcome(r.ctx))
	return source, summaryOf(loss)
}

func summaryOf(loss message.Loss) lossTold {
	told := lossTold{Files: loss.Files.Count(), Gaps: len(loss.Messages) > 1}
	if runs := loss.Messages; runs != nil {
		told.FirstMessage, told.LastMessage = runs[0][0], runs[len(runs)-1][1]
	}
	return told
}

// lossTold is what a source with nothing but a state is told, as is one that an earlier release has left.
type lossTold struct {
	FirstMessage, LastMessage, Files uint64
	Gaps                             bool // some between those two messages remain
}

// sendAfterFork sends a text, and once more if the inbox has another in its place.
func (r *rig) sendAfterFork(source *message.Stream, text string) {
	if err := r.send(source, text); err != nil {
		r.wantError(err, message.ErrRefused, message.ErrForked)
		check(r.send(r.resume(stored(source)), text))
	}
}

func TestAfterARestoreASourceGoesOnAndIsToldWhatIsLost(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	id := source.State().ID()
	check(r.send(source, "one"))
	check(source.Attach(r.ctx, file("kept.pdf", noise(10), "")))
	r.backUp()
	check(r.send(source, "two", "three"))
	check(source.Attach(r.ctx, file("lost.pdf", noise(10), "")))
	must(r.Reply(r.ctx, id, []byte("lost, but received"), ""))
	must(source.Receive(r.ctx))
	late := r.source()
	check(errors.Join(r.send(late, "from a stream that the backup lacks"), source.Close(), late.Close()))
	r.restore()

	must(r.Reply(r.ctx, id, []byte("after the restore"), ""))
	source, loss := r.comeBack(stored(source))
	if want := (lossTold{FirstMessage: 2, LastMessage: 3, Files: 1}); loss != want || source.State().ID() != id {
		t.Errorf("the source was told %+v, want %+v", loss, want)
	}
	if reply := must(source.Receive(r.ctx)); string(reply.Body) != "after the restore" || reply.Number != 2 {
		t.Errorf("reply %d is %q", reply.Number, reply.Body)
	}
	source.Keep(2)
	check(errors.Join(r.send(source, "four"), source.Attach(r.ctx, file("next.pdf", noise(10), ""))))
	if summary := r.summary(id); summary.Lost != 2 || summary.RepliesTaken != 1 || r.all()[2].Number != 4 {
		t.Errorf("the service sees %+v", summary)
	}

	late, loss = r.comeBack(stored(late))
	check(r.send(late, "again"))
	if last := r.all()[4]; loss != (lossTold{FirstMessage: 1, LastMessage: 1}) || last.Stream != late.State().ID() || last.Number != 2 {
		t.Errorf("the late source was told %+v, and wrote %+v", loss, last)
	}
}

func TestALongConversationDoesNotComeAgainAsWithdrawn(t *testing.T) {
	t.Parallel()
	const replies = message.WindowCount + 100
	r := newRestorable(t)
	empty, source := r.snapshot(), r.source()
	must(source.Welcome(r.ctx))
	id := source.State().ID()
	r.postMany(id, replies, "old")
	for range replies {
		source.Keep(must(source.Receive(r.ctx)).Number)
	}
	check(errors.Join(source.Flush(r.ctx), source.Close(), r.DeleteStream(r.ctx, id)))
	for i, restore := range []func(){empty, r.snapshot()} {
		restore()
		source, _ = r.comeBack(stored(source))
		must(r.Reply(r.ctx, id, []byte("new"), ""))
		if reply := must(source.Receive(r.ctx)); string(reply.Body) != "new" || reply.Number != uint64(replies+1+i) {
			t.Fatalf("got %+v", reply)
		}
		check(source.Close())
	}
}

func TestALostMessageThatComesAgainIsNotCalledSaved(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.source()
	check(r.send(source, "one"))
	before := stored(source)
	r.backUp()
	check(errors.Join(r.send(source, "two"), source.Close()))
	r.restore()
	source, _ = r.comeBack(stored(source))
	check(r.send(source, "three"))

	source = r.resume(before)
	r.wantError(r.send(source, "two"), message.ErrRefused, message.ErrForked)
	check(r.send(r.resume(stored(source)), "two"))
	r.wantTexts("one", "three", "two")
}

// The store that comes back has saved messages whose receipts never arrived, and the source has since sent others in their places.
func TestMessagesInThePlacesOfOthersAreTold(t *testing.T) {
	t.Parallel()
	for _, unanswered := range [][]string{{"x"}, {"x", "x", "x"}} {
		r := newRestorable(t)
		empty, source := r.snapshot(), r.source()
		check(r.send(source, "one"))
		state := stored(source)
		check(errors.Join(r.send(source, unanswered...), source.Close()))
		r.backUp()
		empty()
		source, _ = r.comeBack(state)
		check(errors.Join(r.send(source, "two", "three"), source.Close()))
		r.restore()
		source, loss := r.convert(stored(source)).connect()
		if r.sendAfterFork(source, "four"); loss.Messages != nil || !slices.Equal(loss.UncheckedMessages, message.RunsOf(2, 3)) { // either may be an "x"
			t.Errorf("after %d unanswered messages the source was told %+v", len(unanswered), loss)
		}
	}
}

package inbox

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lanternpost/internal/message"
)

// comeBack resumes a stored state as an app does: it notes a loss, and resumes again.
func (r *rig) comeBack(state message.State) (*message.Stream, message.LossError) {
	source := r.resume(state)
	_, err := source.Welcome(r.ctx)
	loss, lost := errors.AsType[*message.LossError](err)
	if !lost {
		check(err)
		return source, message.LossError{}
	}
	r.wantError(err, message.ErrLost)
	source = r.resume(state.Merge(stored(source)))
	must(source.Welcome(r.ctx))
	return source, *loss
}

func TestAfterARestoreASourceGoesOnAndIsToldWhatIsLost(t *testing.T) {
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
	if want := (message.LossError{FirstMessage: 2, LastMessage: 3, Files: 1}); loss != want || source.State().ID() != id {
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
	if last := r.all()[4]; loss != (message.LossError{FirstMessage: 1, LastMessage: 1}) || last.Stream != late.State().ID() || last.Number != 2 {
		t.Errorf("the late source was told %+v, and wrote %+v", loss, last)
	}
}

// Backups and restores fall at random. The source gets each reply that a store holds, under numbers
// without gaps, and none twice unless it was warned. It is told of exactly the messages that are gone.
func TestRestoresSkipNoReplyAndHideNoLoss(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		r := newRestorable(t)
		defer func() { r.Close() }()
		source := r.source()
		check(errors.Join(r.send(source, "0"), source.Close()))
		state, id := stored(source), source.State().ID()
		r.backUp()
		var held, backedUp []string // replies
		seen, warned, made := map[string]bool{}, false, 0
		sent, toldLost := []uint64{1}, map[uint64]bool{}
		visit := func() {
			source, loss := r.comeBack(state)
			warned = warned || loss.RepliesMayRepeat
			for number := max(loss.FirstMessage, 1); number <= loss.LastMessage; number++ {
				toldLost[number] = true
			}
			for next := state.Received() + 1; source.State().Taken.Number < uint64(len(held)); next++ {
				reply := must(source.Receive(r.ctx))
				if reply.Number != next || seen[string(reply.Body)] && !warned {
					rt.Fatalf("reply %d, %q, came where %d was due", reply.Number, reply.Body, next)
				}
				seen[string(reply.Body)] = true
			}
			if i := slices.IndexFunc(held, func(reply string) bool { return !seen[reply] }); i >= 0 {
				rt.Fatalf("reply %q was skipped", held[i])
			}
			check(errors.Join(r.send(source, "text"), source.Close()))
			state, sent = stored(source), append(sent, source.State().Saved.Number)
			all := r.all()
			for _, number := range sent {
				if kept := slices.ContainsFunc(all, func(m Message) bool { return m.Number == number }); kept == toldLost[number] {
					rt.Fatalf("message %d is held: %v, and the source was told %+v", number, kept, loss)
				}
			}
		}
		for _, step := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 3, 20, -1, -1, -2, -3}), 4, 10).Draw(rt, "steps") {
			switch step {
			case -1:
				visit()
			case -2:
				r.backUp()
				backedUp = slices.Clone(held)
			case -3:
				r.restore()
				held = slices.Clone(backedUp)
			}
			for range step {
				made++
				held = append(held, fmt.Sprint(made))
				must(r.Reply(r.ctx, id, []byte(held[len(held)-1]), ""))
			}
		}
		visit()
	})
}

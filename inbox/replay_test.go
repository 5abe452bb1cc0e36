package inbox

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/internal/message"
)

// beyondMemory is more files or replies than a stream remembers.
const beyondMemory = message.WindowCount + 16

// asker returns the state of a source that has written and left.
func (r *rig) asker() message.State {
	source := r.source()
	check(errors.Join(r.send(source, "question"), source.Close()))
	return stored(source)
}

// postMany adds count replies with one text.
func (r *rig) postMany(id StreamID, count int, text string) (refs []Ref) {
	for batch := range slices.Chunk(slices.Repeat([]Outgoing{{Stream: id, Body: []byte(text)}}, count), 500) {
		for _, sent := range must(r.ReplyAll(r.despiteHolds(), batch)) {
			refs = append(refs, must(sent.Ref, sent.Err))
		}
	}
	return refs
}

// takeAll receives and keeps all that waits, and closes the stream. A withdrawn reply's text is a dash.
func (r *rig) takeAll(source *message.Stream) (texts []string) {
	r.t.Helper()
	for number := source.State().Received() + 1; must(source.Waiting(r.ctx)) > 0; number++ {
		reply := must(source.Receive(r.ctx))
		if reply.Number != number {
			r.t.Fatalf("reply %d has the number %d", number, reply.Number)
		} else if reply.Withdrawn {
			reply.Body = []byte("-")
		}
		texts = append(texts, string(reply.Body))
	}
	source.Keep(source.State().Received())
	check(errors.Join(source.Flush(r.ctx), source.Close()))
	return texts
}

// takenReplies says of each of a stream's first replies whether the inbox calls it taken.
func (r *rig) takenReplies(id StreamID) (taken []bool) {
	for _, reply := range must(r.Replies(r.ctx, id, 0, 0)) {
		taken = append(taken, reply.Taken)
	}
	return taken
}

func TestDownloadsThatARestoreForgotAreConfirmedAgain(t *testing.T) {
	t.Parallel()
	downloads := slices.Repeat([]bool{true, true, false}, 10)
	r := newRestorable(t)
	source := r.resume(r.asker())
	id := source.State().ID()
	for range downloads {
		must(r.ReplyFile(r.ctx, id, Attachment{"a", 1}, strings.NewReader("a"), ""))
	}
	r.backUp()
	for _, download := range downloads {
		if reply := must(source.Receive(r.ctx)); download {
			check(source.Download(r.ctx, *reply.File, destination(t), nil))
		}
	}
	check(source.Close())
	r.restore()
	source, _ = r.comeBack(stored(source))
	if again := r.takeAll(source); len(again) > 0 || !slices.Equal(r.takenReplies(id), downloads) || r.summary(id).RepliesReceived != 20 {
		t.Errorf("%d files came again, and these are taken: %v, in %+v", len(again), r.takenReplies(id), r.summary(id))
	}
}

func TestADownloadThatHasLeftTheListIsOfferedAgain(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source, draft := r.offer(noise(10))
	id := source.State().ID()
	r.backUp()
	check(source.Download(r.ctx, draft, destination(t), nil))
	check(errors.Join(r.send(source, slices.Repeat([]string{"more"}, message.MaxRecent)...), source.Close()))
	r.restore()
	source, loss := r.comeBack(stored(source))
	again := must(source.Receive(r.ctx)).File
	if loss.Files != 0 || *again != draft {
		t.Fatalf("the source was told %+v, and offered %+v", loss, again)
	}
	if check(source.Download(r.ctx, *again, destination(t), nil)); !r.takenReplies(id)[0] {
		t.Error("the file still waits")
	}
}

// The source never gets the rival, whose number then goes to another reply.
func TestAfterARestoreOnlyTheRepliesThatASourceLacksCome(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	state := r.asker()
	r.postMany(state.ID(), 1, "first")
	restore := r.snapshot()
	r.postMany(state.ID(), 1, "rival")
	toRival := r.snapshot()
	restore()
	for range 34 {
		r.restart()
		r.postMany(state.ID(), 1, "later")
	}
	source := r.resume(state)
	r.takeAll(source)
	toRival()
	source, loss := r.comeBack(stored(source))
	if got := r.takeAll(source); !slices.Equal(got, []string{"rival"}) || loss != (lossTold{}) {
		t.Errorf("the source was told %+v, and got %q", loss, got)
	}
}

func TestAReplyFromLongAgoComesAgainUnderItsID(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	state := r.asker()
	r.postMany(state.ID(), 1, "first")
	r.backUp()
	r.postMany(state.ID(), message.MaxRecent, "lost")
	source := r.resume(state)
	first := must(source.Receive(r.ctx))
	r.takeAll(source)
	r.restore()
	source, loss := r.comeBack(stored(source))
	if again := must(source.Receive(r.ctx)); loss != (lossTold{}) || again.Hash != first.Hash || again.Number != message.MaxRecent+2 {
		t.Errorf("the source was told %+v, and got %+v", loss, again)
	}
}

// The gaps between the replies that a replay sends are wider than the window.
func TestAReplayPassesOverWhatIsTakenOrDeleted(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	state := r.asker()
	id := state.ID()
	r.postMany(id, beyondMemory, "taken")
	source := r.resume(state)
	r.takeAll(source)
	var want []string
	for i := range 2 {
		want = append(want, fmt.Sprint("waiting ", i))
		r.postMany(id, 1, want[i])
		for _, ref := range r.postMany(id, beyondMemory, "deleted") {
			check(r.Withdraw(r.ctx, id, ref))
		}
	}
	r.backUp()
	source = r.resume(stored(source))
	check(errors.Join(r.send(source, "lost"), source.Close()))
	r.restore()
	source, _ = r.comeBack(stored(source))
	r.postMany(id, 1, "new")
	if got := r.takeAll(source); !slices.Equal(got, append(want, "new")) || r.summary(id).RepliesReceived != beyondMemory+3 {
		t.Errorf("the source got %d replies, from %.3q, and the inbox says %+v", len(got), got[:min(len(got), 4)], r.summary(id))
	}
}

// The source has had five replies. The store gives some of their numbers to others, and forgets the IDs of those that it deletes.
func TestAReplyWithAForgottenIDVouchesForNoneBeforeIt(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		backedUp int
		deleted  []int
	}{{5, []int{5}}, {5, []int{1, 3, 4, 5}}, {0, []int{5}}, {2, []int{5}}, {3, []int{1, 2, 5}}, {3, []int{2, 5}}, {0, []int{1, 2, 3, 4, 5}}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			state := r.asker()
			id := state.ID()
			refs := r.postMany(id, c.backedUp, "shared")
			r.backUp()
			r.postMany(id, 5-c.backedUp, "lost")
			source := r.resume(state)
			for range 5 {
				must(source.Receive(r.ctx))
			}
			check(source.Close())
			r.restore()
			refs = append(refs, r.postMany(id, beyondMemory, "new")...)
			held := beyondMemory
			for _, number := range c.deleted {
				if check(r.Withdraw(r.ctx, id, refs[number-1])); number > c.backedUp {
					held--
				}
			}

			source, loss := r.comeBack(stored(source))
			if met := source.State().Losses > 0; met != (c.backedUp < 5) || slices.Contains(r.takenReplies(id)[c.backedUp:], true) {
				t.Errorf("the source was told %+v, and the inbox says %+v", loss, r.summary(id))
			}
			if got := r.takeAll(source); !slices.Equal(got, slices.Repeat([]string{"new"}, held)) {
				t.Errorf("the source got %d replies of %d, from %q", len(got), held, got[0])
			}
		})
	}
}

func TestAReplyThatARestoreBringsBackIsDeliveredBeforeItCountsAsTaken(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ seen, kept uint64 }{ // of the three replies, before the restore
		"it has kept the deletion":   {3, 3},
		"it has only seen that":      {3, 0},
		"it has yet to come so far":  {1, 1},
		"it has come exactly so far": {2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			state := r.asker()
			id := state.ID()
			r.postMany(id, 1, "1")
			second := r.postMany(id, 1, "2")[0]
			r.postMany(id, 1, "3")
			r.backUp()
			check(r.Withdraw(r.ctx, id, second))
			source := r.resume(state)
			var got []string
			for range c.seen {
				if reply := must(source.Receive(r.ctx)); !reply.Withdrawn {
					got = append(got, string(reply.Body))
				}
			}
			source.Keep(c.kept)
			check(errors.Join(source.Flush(r.ctx), source.Close()))

			for restore := range 2 {
				r.restore()
				if source, _ = r.comeBack(stored(source)); restore == 0 && r.takenReplies(id)[1] {
					t.Fatal("a reply that its source never saw counts as taken")
				}
				got = append(got, r.takeAll(source)...)
				if slices.Sort(got); !slices.Equal(got, []string{"1", "2", "3"}) || slices.Contains(r.takenReplies(id), false) {
					t.Fatalf("after restore %d the source has %q and the inbox says %v", restore+1, got, r.takenReplies(id))
				}
			}
		})
	}
}

func TestAnOldCopyOfAStateGetsTheRepliesThatALaterOneTook(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(*restorable, message.State) (old message.State){
		"its marks are forgotten": func(r *restorable, old message.State) message.State {
			r.postMany(old.ID(), 1, "later")
			source := r.resume(old)
			for range 4200 {
				check(r.send(source, "more"))
			}
			r.takeAll(source)
			check(r.send(r.resume(stored(source)), "more"))
			source, loss := r.comeBack(old)
			if check(source.Close()); loss != (lossTold{}) {
				r.t.Errorf("with nothing lost, it was told %+v", loss)
			}
			return old
		},
		"it is from before a restore": func(r *restorable, state message.State) message.State {
			old, told := r.loseAReply(state)
			r.takeAll(told)
			return old
		},
		"it is from just after a restore": func(r *restorable, state message.State) message.State {
			_, told := r.loseAReply(state)
			old := stored(told)
			r.takeAll(told)
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			source := r.resume(r.asker())
			r.postMany(source.State().ID(), 1, "earlier")
			r.takeAll(source)
			source, _ = r.comeBack(play(r, stored(source)))
			if got := r.takeAll(source); !slices.Equal(got, []string{"later"}) {
				t.Errorf("it got %q", got)
			}
		})
	}
}

// loseAReply has a state take a reply, whose number a restore then gives to "later".
func (r *restorable) loseAReply(state message.State) (before message.State, told *message.Stream) {
	r.backUp()
	r.postMany(state.ID(), 1, "lost")
	source := r.resume(state)
	r.takeAll(source)
	r.restore()
	r.postMany(state.ID(), 1, "later")
	told, _ = r.comeBack(stored(source))
	return stored(source), told
}

func TestARemovedFileThatARestoreBringsBackIsOfferedAgain(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source, draft := r.offer(noise(10))
	offered := stored(source)
	r.backUp()
	check(r.Withdraw(r.ctx, offered.ID(), must(r.Replies(r.ctx, offered.ID(), 0, 0))[0].Ref))
	r.wantError(source.Download(r.ctx, draft, destination(t), nil), message.ErrRemoved)
	check(source.Close())
	other := r.resume(offered)
	check(errors.Join(r.send(other, "beside"), other.Close()))
	for _, state := range []message.State{stored(source), applied(stored(other), offered, stored(source))} {
		r.restore()
		if again, _ := r.comeBack(state); len(r.takeAll(again)) != 1 {
			t.Error("the file was passed over")
		}
	}
}

func TestAFileThatOnlyItsDownloadFoundLostIsOfferedAgain(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	back := r.snapshot()
	source, draft := r.offer(noise(10))
	check(source.Close())
	forward := r.snapshot()
	back()
	var dials atomic.Int32
	source = r.resumeVia(stored(source), func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) == 1 { // the stream's own
			<-ctx.Done()
		}
		return r.dial(ctx)
	})
	r.eventually("the stream dials", func() bool { return dials.Load() == 1 })
	r.wantError(source.Download(r.ctx, draft, destination(t), nil), message.ErrLost)
	check(source.Close())
	forward()
	if source, _ = r.comeBack(stored(source)); len(r.takeAll(source)) != 1 {
		t.Error("the file was passed over")
	}
}

// overtaken is a destination that calls a function once its download has been refused, and has yet to return.
type overtaken struct {
	*os.File
	looks int
	then  func()
}

func (o *overtaken) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekEnd {
		if o.looks++; o.looks == 2 {
			o.then()
		}
	}
	return o.File.Seek(offset, whence)
}

func TestALostFileThatIsPostedAgainDuringItsDownloadArrives(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	source := r.resume(r.asker())
	post := func() {
		must(r.ReplyFile(r.ctx, source.State().ID(), Attachment{"a", 1}, strings.NewReader("a"), "key"))
	}
	r.backUp()
	post()
	draft := must(source.Receive(r.ctx)).File
	check(source.Close())
	r.restore()
	source, _ = r.comeBack(stored(source))
	to := &overtaken{File: destination(t), then: func() { post(); must(source.Waiting(r.ctx)) }}
	if err := source.Download(r.ctx, *draft, to, nil); err != nil || !r.takenReplies(source.State().ID())[0] {
		t.Errorf("the download gave %v", err)
	}
}

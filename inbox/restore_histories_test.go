package inbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// The reply is sent from one backup and not received, and then passed as deleted in another.
func TestAReplyThatWasSentInVainAndThenPassedIsNotTaken(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	state := r.asker()
	ref := r.postMany(state.ID(), 1, "answer")[0]
	held := r.snapshot()
	check(r.Withdraw(r.ctx, state.ID(), ref))
	deleted := r.snapshot()
	held()
	unstored := r.resume(state)
	must(unstored.Receive(r.ctx))
	check(unstored.Close())
	sentInVain := r.snapshot()
	deleted()
	passed := r.resume(state)
	if got := r.takeAll(passed); !slices.Equal(got, []string{"-"}) {
		t.Fatalf("the source got %q", got)
	}
	for _, restore := range []func(){held, sentInVain} {
		restore()
		source, _ := r.comeBack(stored(passed))
		if check(r.send(source, "again")); r.takenReplies(state.ID())[0] {
			t.Error("a reply that its source never saw counts as taken")
		}
		if got := r.takeAll(source); !slices.Equal(got, []string{"answer"}) {
			t.Errorf("the source then got %q", got)
		}
	}
}

// The source has passed a deleted reply whose ID was forgotten, and has had far more than its list holds.
// An application that compares IDs then gets all that the backup has for it, and nothing twice.
func TestRepliesFromBeforeALostBacklogComeAgainOnlyUnderTheirIDs(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ backlog, afterwards int }{{beyondMemory, 0}, {beyondMemory, 1}, {beyondMemory, 5}, {1600, 1600}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			r := newRestorable(t)
			state := r.asker()
			id := state.ID()
			r.postMany(id, 1, "first")
			second := r.postMany(id, 1, "second")[0]
			r.postMany(id, 1, "third")
			r.backUp()
			check(r.Withdraw(r.ctx, id, second))
			r.postMany(id, c.backlog, "lost")
			source, had := r.resume(state), map[message.Hash]bool{}
			for range 3 + c.backlog {
				reply := must(source.Receive(r.ctx))
				had[reply.Hash] = !reply.Withdrawn
			}
			check(source.Close())

			r.restore()
			r.postMany(id, c.afterwards, "new")
			source, loss := r.comeBack(stored(source))
			r.postMany(id, 1, "last")
			var fresh []string
			for !slices.Contains(fresh, "last") {
				if reply := must(source.Receive(r.ctx)); !had[reply.Hash] {
					fresh = append(fresh, string(reply.Body))
				}
			}
			if want := slices.Concat([]string{"second"}, slices.Repeat([]string{"new"}, c.afterwards), []string{"last"}); !slices.Equal(fresh, want) || loss != (lossTold{}) {
				t.Errorf("the source was told %+v, and %d replies were new, from %q", loss, len(fresh), fresh[0])
			}
		})
	}
}

// The source has been told of the loss and has sent nothing since, so the lost message's number is still free.
func TestALostMessageThatAnOlderStateSendsIntoItsGapIsHeld(t *testing.T) {
	t.Parallel()
	r := newRestorable(t)
	before := r.asker()
	r.backUp()
	source := r.resume(before)
	check(errors.Join(r.send(source, "two"), source.Close()))
	r.restore()
	source, _ = r.comeBack(stored(source))
	check(source.Close())

	check(r.send(r.resume(before), "two"))
	r.wantTexts("question", "two")
	check(r.send(r.resume(stored(source)), "three"))
	r.wantTexts("question", "two", "three")
}

// A state of the third release has no fingerprint of its file. The next two are sent again in another order.
func TestHeldFilesOfAnOldStateAreNotCalledLost(t *testing.T) {
	t.Parallel()
	dir, beside := oldInbox(t, 3, "embedded")
	var old struct {
		Written time.Time
		States  map[string]string
	}
	check(json.Unmarshal(must(fs.ReadFile(beside, "notes.json")), &old))
	r := &resender{restorable: &restorable{disk: vfs.NewCrashableMem()}}
	must(vfs.Clone(vfs.Default, r.disk, filepath.Join(dir, storeDir), "store", vfs.CloneSync))
	r.rig = newRigAt(t, func() (kv.DB, error) { return onDisk(r.disk)() }, Config{}, time.Until(old.Written))
	r.stream = r.resume(must(message.ParseState(old.States["last"])))
	must(r.stream.Welcome(r.ctx))
	monday := r.snapshot()
	r.attach("draft photo")
	tuesday := r.snapshot()
	r.after(monday)
	r.attach("photo draft")
	if loss := r.after(tuesday); loss != (lossTold{}) {
		t.Errorf("the inbox has every file, and the source was told %+v", loss)
	}
}

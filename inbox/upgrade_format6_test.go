package inbox

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/base/proof"
	"lanternpost/internal/message"
)

func TestAnInboxOfFormat6IsNotHeldByItsUpgradeAndItsBackupIsRestored(t *testing.T) {
	t.Parallel()
	testLoneSample(t, "lone-6", 0)
}

func TestAnInboxOfFormat7AndItsBackupStillRecogniseTheirKeys(t *testing.T) {
	t.Parallel()
	testLoneSample(t, "lone-7", 20)
}

// An earlier release made this inbox and its backup. Its consumer has one of two messages yet to read, and its source a reply to take.
// Before those, the source may have sent and taken some under keys.
func testLoneSample(t *testing.T, name string, keys int) {
	made := unzipped(t, name)
	var notes struct {
		Written      time.Time
		State, Token string
	}
	check(json.Unmarshal(must(fs.ReadFile(made, "notes.json")), &notes))
	for _, restored := range []bool{false, true} {
		dir := t.TempDir()
		if restored {
			check(Restore(t.Context(), Config{Dir: dir, Alone: true}, bytes.NewReader(must(fs.ReadFile(made, "backup.tar")))))
		} else {
			check(os.CopyFS(dir, must(fs.Sub(made, "folder"))))
			check(os.Chmod(filepath.Join(dir, keyFile), 0o600))
			check(proof.Anchor(filepath.Join(dir, storeDir))) // the unpacked files stand for the originals
		}
		first := &rig{Inbox: must(Open(t.Context(), settingsIn(dir))), t: t, ctx: t.Context()}
		if restored {
			first.wantHeld(Restored)
			check(first.resumeAs(WentBackSendReplies))
		} else {
			first.wantHeld(0)
			must(first.admit(first.ctx, reportersRoutes[0], notes.Token, ""))
		}
		check(first.Close())

		open := func() (kv.DB, error) { return settingsIn(dir).openShard(0) }
		r := newRigAt(t, open, Config{}, time.Until(notes.Written))
		if page := must(r.Next(r.ctx, "desk", Step{})); len(page) != 1 || string(page[0].Body) != "unread" {
			t.Errorf("the consumer is given %v", Refs(page))
		}
		source := r.resume(must(message.ParseState(notes.State)))
		check(r.send(source, "later"))
		for i := range keys {
			check(must(source.SendKeyed(r.ctx, fmt.Sprint("key ", i), []byte("deleted"))).Wait(r.ctx))
			if number := must(r.Reply(r.ctx, source.State().ID(), []byte("taken"), fmt.Sprint("key ", i))); number != uint64(i+1) {
				t.Errorf("a repeat of reply %d has the number %d", i+1, number)
			}
		}
		if got := r.takeAll(source); !slices.Equal(got, []string{"untaken"}) {
			t.Errorf("the source is given %q", got)
		}
		r.wantTexts("read", "unread", "later")
	}
}

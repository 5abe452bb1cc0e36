package inbox

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store"
	"lanternpost/inbox/internal/store/embedded"
	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// oldStores are what a release wrote: an embedded store, a dump of a PostgreSQL store, and notes on
// each. Format 1 is commit 8b727a2's, and format 2 is faa8cd6's. Format 3 is that embedded store as
// fde07fa left it, and has no notes of its own.
func oldStores(t *testing.T, format int) fs.FS {
	archive := must(zip.OpenReader(fmt.Sprintf("testdata/format-%d.zip", format)))
	t.Cleanup(func() { archive.Close() })
	return archive
}

func oldEmbeddedStore(t *testing.T, format int) func() (kv.DB, error) {
	dir := t.TempDir()
	check(os.CopyFS(dir, oldStores(t, format)))
	return func() (kv.DB, error) {
		return embedded.Open(roomy{vfs.Default, 1 << 40}, filepath.Join(dir, storeDir), embedded.MaxMemory, must(Config{Dir: "."}.complete()).Logger)
	}
}

func TestAnEmbeddedStoreOfFormat1OpensWhole(t *testing.T) {
	checkFormat1(t, "embedded.txt", oldEmbeddedStore(t, 1))
}

func TestAnEmbeddedStoreOfFormat2OpensWhole(t *testing.T) {
	checkFormat2(t, "embedded.json", oldEmbeddedStore(t, 2))
}

func TestAnEmbeddedStoreOfFormat3OpensWhole(t *testing.T) {
	checkNotesOfFormat2(t, "embedded.json", oldEmbeddedStore(t, 3))
}

// interruptUpgrade starts processes that are each killed after one step.
func interruptUpgrade(t *testing.T, open func() (kv.DB, error), steps int) {
	for range steps {
		options := store.Options{Clocks: store.SystemClocks(), Logger: must(Config{Dir: "."}.complete()).Logger}
		if _, err := store.Open(t.Context(), []kv.DB{&oneCommit{DB: must(open())}}, options); err == nil {
			t.Fatal("the upgrade was not interrupted")
		}
	}
}

// oneCommit is a database whose process is killed after one commit.
type oneCommit struct {
	kv.DB
	done bool
}

func (d *oneCommit) Update(ctx context.Context, turn kv.Turn, expect [][]byte, change func(kv.Tx) (kv.Changes, error)) error {
	if d.done {
		return errCut
	}
	d.done = true
	return d.DB.Update(ctx, turn, expect, change)
}

func checkFormat1(t *testing.T, notes string, open func() (kv.DB, error)) {
	var written int64
	var cursor Cursor
	var first, last, emptied string
	must(fmt.Sscan(string(must(fs.ReadFile(oldStores(t, 1), notes))), &written, &cursor, &first, &last, &emptied))
	interruptUpgrade(t, open, 2)
	r := newRigAt(t, open, Config{}, time.Until(time.Unix(written, 0).Add(time.Hour)))
	resume := func(text string) *message.Stream { return r.resume(must(message.ParseState(text))) }
	id := must(message.ParseState(last)).ID()

	large := strings.Repeat("large ", 20_000)
	r.wantTexts("kept", large, "")
	if unread := must(r.Read(r.ctx, cursor, 0)); len(unread) != 2 || unread[0].Stream != id {
		t.Fatalf("%d messages follow the service's cursor", len(unread))
	}
	for _, row := range r.rows() {
		wantNoTrace(t, row, time.Time{}, 54321) // the size of a deleted attachment
	}
	if summary := r.summary(must(message.ParseState(emptied)).ID()); !summary.Active.IsZero() || summary.Bytes != 0 {
		t.Errorf("an emptied stream is %+v", summary)
	}

	// Retries are recognised, and all carries on.
	check(r.send(resume(first), "deleted", "kept"))
	check(r.send(resume(emptied), "again"))
	source := resume(last)
	contents := map[string][]byte{"gone": bytes.Repeat([]byte("g"), 54321), "whole": bytes.Repeat([]byte("w"), 70_000), "half": bytes.Repeat([]byte("h"), 140_000)}
	for key, content := range contents {
		check(source.Attach(r.ctx, file(key+".txt", content, key)))
	}
	r.wantTexts("kept", large, "", "again", "")
	for _, m := range r.all() {
		if m.Attachment != nil && !bytes.Equal(must(io.ReadAll(must(r.OpenAttachment(r.ctx, m.Cursor)))), contents[strings.TrimSuffix(m.Attachment.Name, ".txt")]) {
			t.Errorf("%s has changed", m.Attachment.Name)
		}
	}
	second := bytes.Repeat([]byte("reply "), 20_000)
	replies := must(r.Replies(r.ctx, id, 0, 0))
	if must(r.Reply(r.ctx, id, second, "second")) != 2 || len(replies) != 2 || string(replies[0].Body) != "taken" || !replies[0].Taken || replies[1].Taken {
		t.Errorf("the replies are %.100v", replies)
	}
	if reply := must(source.Receive(r.ctx)); !bytes.Equal(reply.Body, second) {
		t.Errorf("got reply %d", reply.Number)
	}
	source.Keep(2)
	check(source.Flush(r.ctx))
	check(r.Trim(r.ctx, must(r.Status(r.ctx)).Head))
	r.wantEmpty()
}

func checkFormat2(t *testing.T, name string, open func() (kv.DB, error)) {
	interruptUpgrade(t, open, 9)
	checkNotesOfFormat2(t, name, open)
}

func checkNotesOfFormat2(t *testing.T, name string, open func() (kv.DB, error)) {
	var old struct { // as that release answered
		Written  time.Time
		Cursor   Cursor
		Bytes    int64
		States   map[string]string
		Messages []Message
		Streams  []Stream
		Replies  []Reply
	}
	check(json.Unmarshal(must(fs.ReadFile(oldStores(t, 2), name)), &old))
	r := newRigAt(t, open, Config{}, time.Until(old.Written))
	resume := func(name string) *message.Stream { return r.resume(must(message.ParseState(old.States[name]))) }
	id := must(message.ParseState(old.States["last"])).ID()

	streams, status := must(r.Streams(r.ctx, StreamID{}, 0)), must(r.Status(r.ctx))
	for i := range streams {
		streams[i].ReplyBytes = 0
		old.Streams[i].RepliesReceived = old.Streams[i].RepliesTaken // the release did not count them apart
	}
	for i, m := range must(r.ReadStream(r.ctx, id, 0, len(old.Messages))) {
		if old.Messages[i].ID = m.ID; m.ID == (MessageID{}) {
			t.Errorf("message %d has no ID", m.Cursor)
		}
	}
	for what, both := range map[string][2]any{
		"messages": {must(r.Read(r.ctx, old.Cursor, 0)), old.Messages}, "the stream's messages": {must(r.ReadStream(r.ctx, id, 0, 0)), old.Messages},
		"streams": {streams, old.Streams}, "replies": {must(r.Replies(r.ctx, id, 0, 0)), old.Replies}, "bytes": {status.Bytes - status.Remembered, old.Bytes},
	} {
		if got, want := must(json.Marshal(both[0])), must(json.Marshal(both[1])); !bytes.Equal(got, want) {
			t.Errorf("the %s are %.600s, and were %.600s", what, got, want)
		}
	}
	for _, row := range r.rows() {
		if row.Key[0] > 'B' && row.Key[0] <= 'Z' && string(row.Key) != "C" && string(row.Key) != "D" && string(row.Key) != "De" { // those three keys are today's, and name no stream
			t.Fatalf("a row is left in table %c", row.Key[0])
		}
	}

	// Retries are recognised, and all carries on.
	r.wantError(r.send(resume("ended"), "long ago"), ErrExpired)
	r.wantError(r.send(resume("banned"), "x"), ErrBanned)
	behind := resume("behind")
	check(errors.Join(r.send(behind, "1050", "1051"), behind.Close()))
	source := resume("last")
	contents := map[string][]byte{"gone": bytes.Repeat([]byte("g"), 54321), "whole": bytes.Repeat([]byte("w"), 70_000), "half": bytes.Repeat([]byte("h"), 2500_000)}
	for key, content := range contents {
		check(source.Attach(r.ctx, file(key+".txt", content, key)))
	}
	if all := r.all(); len(all) != len(old.Messages)+1 {
		t.Errorf("there are %d messages after the retries, and were %d", len(all), len(old.Messages))
	}
	for _, m := range r.all() {
		if m.Attachment != nil && !bytes.Equal(must(io.ReadAll(must(r.OpenAttachment(r.ctx, m.Cursor)))), contents[strings.TrimSuffix(m.Attachment.Name, ".txt")]) {
			t.Errorf("%s has changed", m.Attachment.Name)
		}
	}
	large := bytes.Repeat([]byte("reply "), 20_000)
	if must(r.Reply(r.ctx, id, []byte("deleted"), "deleted")) != 1 || must(r.Reply(r.ctx, id, large, "large")) != 3 {
		t.Error("a reply's key was forgotten")
	}
	if dismissed, second := must(source.Receive(r.ctx)), must(source.Receive(r.ctx)); string(dismissed.Body) != "dismissed" || !bytes.Equal(second.Body, large) {
		t.Errorf("got replies %d and %d", dismissed.Number, second.Number)
	}
	for _, want := range [][]byte{bytes.Repeat([]byte("f"), 70_000), {}} {
		to := emptyFile(t)
		check(source.Download(r.ctx, *must(source.Receive(r.ctx)).File, to, nil))
		if !bytes.Equal(must(os.ReadFile(to.Name())), want) {
			t.Errorf("a file of %d bytes has changed", len(want))
		}
	}
	source.Keep(5)
	check(source.Flush(r.ctx))
	if replies := must(r.Replies(r.ctx, id, 1, 2)); !replies[0].Withdrawn || replies[1].Withdrawn {
		t.Error("only the reply that a trim had passed is to go once it is taken")
	}
	check(r.Trim(r.ctx, must(r.Status(r.ctx)).Head))
	r.wantEmpty()
}

package inbox

import (
	"archive/zip"
	"bytes"
	"context"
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

// format1 is what commit 8b727a2 wrote: an embedded store, a dump of a PostgreSQL store, and
// for each the time, a service's cursor and three sources' states.
func format1(t *testing.T) fs.FS {
	archive := must(zip.OpenReader("testdata/format-1.zip"))
	t.Cleanup(func() { archive.Close() })
	return archive
}

func TestAnEmbeddedStoreOfFormat1OpensWhole(t *testing.T) {
	dir := t.TempDir()
	check(os.CopyFS(dir, format1(t)))
	checkFormat1(t, "embedded.txt", func() (kv.DB, error) {
		return embedded.Open(roomy{vfs.Default, 1 << 40}, filepath.Join(dir, storeDir), embedded.MaxMemory, must(Config{Dir: "."}.complete()).Logger)
	})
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
	must(fmt.Sscan(string(must(fs.ReadFile(format1(t), notes))), &written, &cursor, &first, &last, &emptied))
	for range 2 {
		options := store.Options{Clocks: store.SystemClocks(), Logger: must(Config{Dir: "."}.complete()).Logger}
		options.OnReply, options.OnEvent = func(StreamID) {}, func(Event) {}
		if _, err := store.Open(t.Context(), &oneCommit{DB: must(open())}, options); err == nil {
			t.Fatal("the upgrade was not interrupted")
		}
	}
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

package inbox

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
func oldStores(t *testing.T, format int) fs.FS { return unzipped(t, fmt.Sprint("format-", format)) }

func unzipped(t *testing.T, name string) fs.FS {
	archive := must(zip.OpenReader("testdata/" + name + ".zip"))
	t.Cleanup(func() { archive.Close() })
	return archive
}

// oldMessage is a message as an earlier release gave it out.
type oldMessage struct {
	Message
	Cursor Place
}

// wantOldMessages wants each under its cursor and its ID, if it had one, and with its time rounded.
func (r *rig) wantOldMessages(got []Message, old []oldMessage) {
	r.t.Helper()
	if len(got) != len(old) {
		r.t.Fatalf("there are %d messages, and were %d", len(got), len(old))
	}
	for i, m := range old {
		m.ID, m.Time = cmp.Or(m.ID, store.IDByPlace(m.Stream, m.Cursor)), m.Time.Truncate(defaultTimeStep)
		m.Ref = store.NewRef(uint64(m.Cursor), m.ID)
		r.wantSameJSON("message", got[i], m.Message)
	}
}

func (r *rig) wantOldReplies(stream StreamID, old []Reply) {
	r.t.Helper()
	got := must(r.Replies(r.ctx, stream, 0, 0))
	for i := range min(len(got), len(old)) {
		old[i].Time = old[i].Time.Truncate(defaultTimeStep)
		old[i].Ref, old[i].ID, old[i].After = got[i].Ref, got[i].ID, got[i].After // which are new
		switch was := &old[i]; {
		case got[i].Fate == FateUnknown && (was.Withdrawn || was.Attachment != nil && !was.Taken):
			was.Fate, was.Taken = FateUnknown, false
		case was.Taken:
			was.Fate = FateTaken
		case was.Withdrawn:
			was.Fate = FateWithdrawn
		default:
			was.Fate = FateWaiting
		}
	}
	r.wantSameJSON("list of replies", got, old)
}

func (r *rig) wantSameJSON(what string, now, before any) {
	r.t.Helper()
	if got, want := must(json.Marshal(now)), must(json.Marshal(before)); !bytes.Equal(got, want) {
		r.t.Fatalf("a %s is %.900s, and was %.900s", what, got, want)
	}
}

// resumeImported does what the operator of an imported store does.
func (r *rig) resumeImported() {
	if hold := must(r.Status(r.ctx)).Held; hold == nil || hold.Cause != Imported {
		return
	}
	for shard := range r.shards {
		for number := uint64(0); !must(store.ParseBackupPage(must(r.store.Backup(r.ctx, shard, 1, number)))).Last; {
			number++
		}
	}
	check(r.resumeAs(Latest))
}

// unreadAfter takes the upgrade's step for a service that has read up to a cursor.
func (r *rig) unreadAfter(cursor Place) []Message {
	read := slices.DeleteFunc(r.all(), func(m Message) bool { return m.Ref.Place() > cursor })
	return must(r.Next(r.ctx, "service", Step{Ack: Refs(read)}))
}

// finishUploads attaches files under their keys, and wants every held one to be as it is here.
func (r *rig) finishUploads(source *message.Stream, contents map[string][]byte) {
	r.t.Helper()
	for key, content := range contents {
		before := r.summary(source.State().ID()).Bytes
		check(source.Attach(r.ctx, file(key+".txt", content, key)))
		if grown := r.summary(source.State().ID()).Bytes - before; grown >= int64(len(content)) {
			r.t.Errorf("%s began again, and added %d bytes", key, grown)
		}
	}
	for _, m := range r.all() {
		if m.Attachment != nil && !bytes.Equal(must(io.ReadAll(must(r.OpenAttachment(r.ctx, m.Ref)))), contents[strings.TrimSuffix(m.Attachment.Name, ".txt")]) {
			r.t.Errorf("%s has changed", m.Attachment.Name)
		}
	}
}

func (r *rig) wantDownload(t *testing.T, source *message.Stream, file message.File, want []byte) {
	t.Helper()
	to := must(os.Create(filepath.Join(t.TempDir(), "download")))
	defer to.Close()
	check(source.Download(r.ctx, file, to, nil))
	if !bytes.Equal(must(os.ReadFile(to.Name())), want) {
		t.Errorf("%s has changed", file.Name)
	}
}

// wantAllDeletable shows that the totals are right.
func (r *rig) wantAllDeletable() {
	r.t.Helper()
	for _, stream := range must(r.Streams(r.ctx, StreamID{}, 0)) {
		check(r.DeleteStream(r.ctx, stream.ID))
	}
	check(r.DropConsumer(r.ctx, "service"))
	r.wantEmpty()
}

func oldEmbeddedStore(t *testing.T, format int) func() (kv.DB, error) {
	dir := t.TempDir()
	check(os.CopyFS(dir, oldStores(t, format)))
	return func() (kv.DB, error) {
		return embedded.Open(roomy{vfs.Default, 1 << 40}, filepath.Join(dir, storeDir), embedded.MaxMemory, must(Config{Dir: "."}.complete()).Logger)
	}
}

func TestAnEmbeddedStoreOfFormat1OpensWhole(t *testing.T) {
	t.Parallel()
	checkFormat1(t, "embedded.txt", oldEmbeddedStore(t, 1))
}

func TestAnEmbeddedStoreOfFormat2OpensWhole(t *testing.T) {
	t.Parallel()
	checkFormat2(t, "embedded.json", oldEmbeddedStore(t, 2))
}

func TestAnEmbeddedStoreOfFormat3OpensWhole(t *testing.T) {
	t.Parallel()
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

func (d *oneCommit) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	if d.done {
		return errCut
	}
	d.done = true
	return d.DB.Update(ctx, change)
}

func checkFormat1(t *testing.T, notes string, open func() (kv.DB, error)) {
	var written int64
	var cursor Place
	var first, last, emptied string
	must(fmt.Sscan(string(must(fs.ReadFile(oldStores(t, 1), notes))), &written, &cursor, &first, &last, &emptied))
	interruptUpgrade(t, open, 2)
	r := newRigAt(t, open, Config{}, time.Until(time.Unix(written, 0).Add(time.Hour)))
	r.resumeImported()
	resume := func(text string) *message.Stream { return r.resume(must(message.ParseState(text))) }
	id := must(message.ParseState(last)).ID()

	large := strings.Repeat("large ", 20_000)
	r.wantTexts("kept", large, "")
	if unread := r.unreadAfter(cursor); len(unread) != 2 || unread[0].Stream != id {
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
	r.finishUploads(source, map[string][]byte{"gone": bytes.Repeat([]byte("g"), 54321), "whole": bytes.Repeat([]byte("w"), 70_000), "half": bytes.Repeat([]byte("h"), 140_000)})
	r.wantTexts("kept", large, "", "again", "")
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
	r.wantAllDeletable()
}

func checkFormat2(t *testing.T, name string, open func() (kv.DB, error)) {
	interruptUpgrade(t, open, 9)
	checkNotesOfFormat2(t, name, open)
}

func checkNotesOfFormat2(t *testing.T, name string, open func() (kv.DB, error)) {
	var old struct { // as that release answered
		Written  time.Time
		Cursor   Place
		Bytes    int64
		States   map[string]string
		Messages []oldMessage
		Streams  []Stream
		Replies  []Reply
	}
	check(json.Unmarshal(must(fs.ReadFile(oldStores(t, 2), name)), &old))
	r := newRigAt(t, open, Config{}, time.Until(old.Written))
	r.resumeImported()
	resume := func(name string) *message.Stream { return r.resume(must(message.ParseState(old.States[name]))) }
	id := must(message.ParseState(old.States["last"])).ID()

	r.pass(0)
	streams, status := must(r.Streams(r.ctx, StreamID{}, 0)), must(r.Status(r.ctx))
	for i := range streams {
		streams[i].ReplyBytes, streams[i].Newest = 0, 0
		for _, reply := range old.Replies { // the release did not count them apart, and the fate of a deleted one is unknown
			if old.Streams[i].ID == id && reply.Taken && !reply.Withdrawn {
				old.Streams[i].RepliesReceived++
			}
		}
		old.Streams[i].Active = old.Streams[i].Active.Truncate(defaultTimeStep)
	}
	r.wantSameJSON("list of streams", streams, old.Streams)
	r.wantSameJSON("count of bytes", status.Bytes-status.Remembered, old.Bytes)
	r.wantOldMessages(r.unreadAfter(old.Cursor), old.Messages)
	r.wantOldMessages(must(r.ReadStream(r.ctx, id, Ref{}, 0)), old.Messages)
	r.wantOldReplies(id, old.Replies)
	r.wantNoOldRows()

	// Retries are recognised, and all carries on.
	r.wantError(r.send(resume("ended"), "long ago"), ErrExpired)
	r.wantError(r.send(resume("banned"), "x"), ErrBanned)
	behind := resume("behind")
	check(errors.Join(r.send(behind, "1050", "1051"), behind.Close()))
	source := resume("last")
	r.finishUploads(source, map[string][]byte{"gone": bytes.Repeat([]byte("g"), 54321), "whole": bytes.Repeat([]byte("w"), 70_000), "half": bytes.Repeat([]byte("h"), 2500_000)})
	if all := r.all(); len(all) != len(old.Messages)+1 {
		t.Errorf("there are %d messages after the retries, and were %d", len(all), len(old.Messages))
	}
	large := bytes.Repeat([]byte("reply "), 20_000)
	_, err := r.Reply(r.ctx, id, []byte("deleted"), "deleted") // nothing is left to compare it with
	if r.wantError(err, ErrKeyExpired); must(r.Reply(r.ctx, id, large, "large")) != 3 {
		t.Error("a reply's key was forgotten")
	}
	if dismissed, second := must(source.Receive(r.ctx)), must(source.Receive(r.ctx)); string(dismissed.Body) != "dismissed" || !bytes.Equal(second.Body, large) {
		t.Errorf("got replies %d and %d", dismissed.Number, second.Number)
	}
	for _, want := range [][]byte{bytes.Repeat([]byte("f"), 70_000), {}} {
		r.wantDownload(t, source, *must(source.Receive(r.ctx)).File, want)
	}
	source.Keep(5)
	check(source.Flush(r.ctx))
	if replies := must(r.Replies(r.ctx, id, 1, 2)); !replies[0].Withdrawn || replies[1].Withdrawn {
		t.Error("only the reply that a trim had passed is to go once it is taken")
	}
	r.wantAllDeletable()
}

func (r *rig) wantNoOldRows() {
	r.t.Helper()
	for _, row := range r.rows() {
		if table := row.Key[0]; table == 'h' || table > 'A' && table <= 'Z' && (table != 'D' || len(row.Key) > 2) { // D has the clock's readings
			r.t.Fatalf("a row is left in table %c", table)
		}
	}
}

// oldInbox returns a copy of an inbox's folder, and notes on it. Format 3 is commit fde07fa's, and format 5 is dadca897's.
// The kind is "embedded", "postgres" or "sharded". In the first two, dadca897 had read fde07fa's messages, lost its store, and got the first text again.
func oldInbox(t *testing.T, format int, kind string) (dir string, beside fs.FS) {
	dir, beside = t.TempDir(), must(fs.Sub(unzipped(t, fmt.Sprint("inboxes-", format)), kind))
	check(os.CopyFS(dir, must(fs.Sub(beside, "folder"))))
	return dir, beside
}

func TestAnEmbeddedInboxOfFormat3Or5OpensWhole(t *testing.T) {
	t.Parallel()
	for _, format := range []int{3, 5} {
		t.Run(fmt.Sprint(format), func(t *testing.T) {
			t.Parallel()
			dir, beside := oldInbox(t, format, "embedded")
			checkOldInbox(t, Config{Dir: dir}, beside)
		})
	}
}

func checkOldInbox(t *testing.T, c Config, beside fs.FS) {
	var old struct {
		Written   time.Time
		Cursor    Place // of the second message
		States    map[string]string
		Announced message.File // its source has stored word of it, and nothing more
		Messages  []oldMessage
		Replies   []Reply
	}
	check(json.Unmarshal(must(fs.ReadFile(beside, "notes.json")), &old))
	r := newRigAt(t, func() (kv.DB, error) {
		dbs := must(must(c.complete()).openEmbedded(t.Context()))
		return spread{dbs[0], dbs}, nil
	}, c, time.Until(old.Written))
	r.resumeImported()
	resume := func(name string) *message.Stream { return r.resume(must(message.ParseState(old.States[name]))) }
	id := must(message.ParseState(old.States["last"])).ID()

	for _, left := range must(os.ReadDir(c.Dir)) {
		if !slices.Contains([]string{storeDir, storeKeyFile, keyFile, ConfigFile, PostgresConfigFile, "store.used", "database.count", "store.mounted"}, left.Name()) {
			t.Errorf("the folder still has %s", left.Name())
		}
	}
	r.restart() // so that the IDs can come only from the store
	r.pass(0)
	r.wantOldMessages(r.all(), old.Messages)
	r.wantOldMessages(r.unreadAfter(old.Cursor), old.Messages[2:])
	r.wantOldReplies(id, old.Replies)
	r.wantNoOldRows()

	// Retries are recognised, and all carries on.
	unsent, behind := resume("unsent"), resume("behind")
	check(errors.Join(r.send(unsent, "early"), unsent.Close(), r.send(behind, "1", "2", "3", "4", "5"), behind.Close()))
	source := resume("last")
	r.finishUploads(source, map[string][]byte{"whole": bytes.Repeat([]byte("w"), 700), "half": bytes.Repeat([]byte("h"), 3*message.ChunkSize)})
	check(r.send(source, "6"))
	r.wantTexts("early", "kept", "", "1", "2", "3", "4", "5", "", "6")
	if unread := must(r.Next(r.ctx, "service", Step{})); len(unread) != len(old.Messages) {
		t.Errorf("the service gets %d messages", len(unread))
	}
	plan := bytes.Repeat([]byte("p"), 900)
	if must(r.Reply(r.ctx, id, []byte("waiting"), "waiting")) != 3 || must(r.ReplyFile(r.ctx, id, Attachment{"plan.pdf", 900}, bytes.NewReader(plan), "plan")) != 4 {
		t.Error("a reply's key was forgotten")
	}
	if withdrawn, waiting := must(source.Receive(r.ctx)), must(source.Receive(r.ctx)); !withdrawn.Withdrawn || string(waiting.Body) != "waiting" {
		t.Fatalf("got %+v and %+v", withdrawn, waiting)
	}
	last := must(source.Receive(r.ctx))
	r.wantDownload(t, source, *last.File, plan)
	source.Keep(last.Number)
	check(source.Flush(r.ctx))

	announced := resume("announced")
	received := func() [2]uint64 {
		return [2]uint64{r.summary(id).RepliesReceived, r.summary(announced.State().ID()).RepliesReceived}
	}
	before := received()
	r.wantDownload(t, announced, old.Announced, bytes.Repeat([]byte("m"), 300))
	if after := received(); before != [2]uint64{3, 0} || after != [2]uint64{3, 1} {
		t.Errorf("the sources had received %d replies before the last download, and then %d", before, after)
	}
	r.wantAllDeletable()
}

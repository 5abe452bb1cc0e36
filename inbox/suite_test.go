package inbox

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

const day = 24 * time.Hour

// suite is what every store must pass.
var suite = []struct {
	name   string
	config Config
	run    func(*testing.T, *rig)
}{
	{"Conversation", Config{}, testConversation},
	{"LostReceipt", Config{}, testLostReceipt},
	{"RetryAfterRestartAndDeletion", Config{}, testRetryAfterRestartAndDeletion},
	{"SourceRestoredFromBackup", Config{}, testSourceRestoredFromBackup},
	{"RepliesBeyondTheWindow", Config{}, testRepliesBeyondTheWindow},
	{"AttachmentResumes", Config{}, testAttachmentResumes},
	{"ASmallAttachmentIsSentAgainWithoutAsking", Config{}, testASmallAttachmentIsSentAgainWithoutAsking},
	{"DeletionDuringAnUpload", Config{}, testDeletionDuringAnUpload},
	{"Quota", Config{Quota: 100_000, Capacity: 150_000}, testQuota},
	{"Retention", Config{Retention: Duration(30 * day)}, testRetention},
	{"Expiry", Config{}, testExpiry},
	{"AReplyIsTakenOnlyOnceKept", Config{}, testAReplyIsTakenOnlyOnceKept},
	{"RepliesCountAgainstTheLimits", Config{Quota: 3 << 20, Capacity: 5 << 20}, testRepliesCountAgainstTheLimits},
	{"DeletionsReachReplies", Config{}, testDeletionsReachReplies},
	{"NothingLeftDatesASource", Config{}, testNothingLeftDatesASource},
	{"AClockFarAheadDeletesNothing", Config{Retention: Duration(30 * day)}, testAClockFarAheadDeletesNothing},
	{"RetentionOutlastsAWrongClock", Config{Retention: Duration(30 * day)}, testRetentionOutlastsAWrongClock},
	{"ADevicesClockDoesNotMatter", Config{}, testADevicesClockDoesNotMatter},
	{"FileDown", Config{}, testFileDown},
	{"FileRefusals", Config{Quota: 1 << 20}, testFileRefusals},
	{"RepliesToManyAndEvents", Config{}, testRepliesToManyAndEvents},
	{"Ban", Config{}, testBan},
	{"AFloodStopsNobody", Config{Capacity: 12 << 20}, testAFloodStopsNobody},
	{"API", Config{}, testAPI},
	{"Tokens", Config{}, testTokens},
	{"DigestsAndStarts", Config{}, testDigestsAndStarts},
	{"NotesLastWhileReportersLook", Config{}, testNotesLastWhileReportersLook},
	{"LateDeletion", Config{}, testLateDeletion},
	{"LateEndOfAFile", Config{}, testLateEndOfAFile},
	{"LateSkip", Config{}, testLateSkip},
	{"LateAcknowledgement", Config{}, testLateAcknowledgement},
	{"LateReply", Config{}, testLateReply},
	{"WithdrawalByKey", Config{}, testWithdrawalByKey},
	{"LateRevocation", Config{}, testLateRevocation},
	{"Consumers", Config{}, testConsumers},
	{"SerialsAndErasing", Config{}, testSerialsAndErasing},
	{"BrokenCircuitsAndRestarts", Config{}, func(t *testing.T, r *rig) { crowd(t, r, r.dial, 3, r.restart) }},
}

func runSuite(t *testing.T, fresh func() func() (kv.DB, error)) {
	for _, test := range suite {
		t.Run(test.name, func(t *testing.T) { test.run(t, newRig(t, fresh(), test.config)) })
	}
}

func TestEarlyData(t *testing.T) {
	for _, test := range suite {
		t.Run(test.name, func(t *testing.T) {
			r := newRig(t, onDisk(vfs.NewMem()), test.config)
			r.publishPrekey()
			test.run(t, r)
		})
	}
}

func TestEmbedded(t *testing.T) {
	runSuite(t, func() func() (kv.DB, error) { return onDisk(vfs.NewMem()) })
}

func TestSeveralDatabases(t *testing.T) {
	for _, test := range suite {
		if test.config.Capacity == 0 { // the others expect one stream to have the use of all of it
			t.Run(test.name, func(t *testing.T) {
				test.run(t, newRig(t, spreadOver(onDisk(vfs.NewMem()), onDisk(vfs.NewMem()), onDisk(vfs.NewMem())), test.config))
			})
		}
	}
}

func noise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

func file(name string, content []byte, key string) message.Attachment {
	return message.Attachment{Name: name, Content: bytes.NewReader(content), Size: int64(len(content)), ResumeKey: key}
}

func testConversation(t *testing.T, r *rig) {
	source, largest := r.source(), string(noise(MaxMessageSize))
	check(r.send(source, "one", "", largest))
	_, err := source.Send(r.ctx, []byte(largest+"!"))
	r.wantError(err, message.ErrRefused, ErrTooLarge)
	r.wantTexts("one", "", largest)

	id := source.State().ID()
	for range 2 {
		if number := must(r.Reply(r.ctx, id, []byte(largest), "key")); number != 1 {
			t.Fatalf("a repeated reply got number %d", number)
		}
	}
	_, err = r.Reply(r.ctx, id, []byte("other"), "key")
	r.wantError(err, ErrConflict)
	if reply := must(source.Receive(r.ctx)); string(reply.Body) != largest {
		t.Fatal("the reply changed on its way")
	}
	source.Keep(1)
	r.eventually("the reply counts as taken", func() bool { return must(r.Streams(r.ctx, StreamID{}, 0))[0].RepliesTaken == 1 })

	// Deleting the conversation spares the reply that the source has yet to fetch.
	check(source.Close())
	must(r.Reply(r.ctx, id, []byte("later"), ""))
	check(r.DeleteStream(r.ctx, id))
	r.wantTexts()
	source = r.resume(source.State())
	if reply := must(source.Receive(r.ctx)); reply.Number != 2 || string(reply.Body) != "later" {
		t.Fatalf("got reply %d, %.20q", reply.Number, reply.Body)
	}
	source.Keep(2)
	check(source.Flush(r.ctx))
	r.wantEmpty()
}

// The exit dies between delivery and receipt.
func testLostReceipt(t *testing.T, r *rig) {
	var lose atomic.Bool
	source := r.resumeVia(r.newState(), r.via(func([]byte) error {
		if lose.Swap(false) {
			return errCut
		}
		return nil
	}, nil))
	check(r.send(source, "one"))
	lose.Store(true)
	check(r.send(source, "two", "three"))
	if lose.Load() {
		t.Fatal("no receipt was lost")
	}
	r.wantTexts("one", "two", "three")
}

func testRetryAfterRestartAndDeletion(_ *testing.T, r *rig) {
	source := r.source()
	check(r.send(source, "one"))
	stored := source.State()
	check(r.send(source, "two", "three"))
	r.deleteAll(r.all()[:2]...)
	r.restart()

	again := r.resume(stored)
	check(r.send(again, "two"))
	check(r.send(again, "three", "four"))
	r.wantTexts("three", "four")
}

func testSourceRestoredFromBackup(_ *testing.T, r *rig) {
	source := r.source()
	check(r.send(source, "one"))
	backup := source.State()
	check(r.send(source, "two", "three", "four"))

	restored := r.resume(backup)
	r.wantError(r.send(restored, "two", "new", "newer", "newest"), message.ErrRefused, message.ErrForked)
	r.wantTexts("one", "two", "three", "four")
	check(r.send(r.resume(restored.State()), "new"))
	r.wantTexts("one", "two", "three", "four", "new")
}

// Replies that the application leaves unread hold up no receipt, and come once each.
func testRepliesBeyondTheWindow(t *testing.T, r *rig) {
	source := r.source()
	check(r.send(source, "hello"))
	body := func(number uint64) []byte { return noise(1<<20 + int(number)) }
	for number := range uint64(10) {
		must(r.Reply(r.ctx, source.State().ID(), body(number+1), ""))
	}
	check(r.send(source, "still here"))
	for number := uint64(1); number <= 10; number++ {
		if reply := must(source.Receive(r.ctx)); reply.Number != number || !bytes.Equal(reply.Body, body(number)) {
			t.Fatalf("got reply %d, want %d", reply.Number, number)
		}
		if number == 2 {
			check(source.Close())
			source = r.resume(source.State())
		}
	}
}

// upTo is a file that cannot be read past a point.
type upTo struct {
	io.ReaderAt
	end func(offset int64) bool
}

func (u upTo) ReadAt(p []byte, offset int64) (int, error) {
	if u.end(offset) {
		return 0, context.Canceled
	}
	return u.ReaderAt.ReadAt(p, offset)
}

// interrupt sends a until the inbox has saved some of it, and returns how much at least.
func (r *rig) interrupt(source *message.Stream, a message.Attachment) int64 {
	var saved atomic.Int64
	a.Content = upTo{a.Content, func(int64) bool { return saved.Load() > 0 }}
	a.Progress = saved.Store
	r.wantError(source.Attach(r.ctx, a), context.Canceled)
	r.eventually("the inbox has read the last of the upload", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		sessions := r.sessions[source.State().ID()]
		return r.seats.taken() == len(sessions) && !slices.ContainsFunc(sessions, func(s *session) bool { return s.side })
	})
	return saved.Load()
}

func testAttachmentResumes(t *testing.T, r *rig) {
	source, content := r.source(), noise(6<<20+123)
	saved := r.interrupt(source, file("a.pdf", content, "key"))
	r.wantTexts()
	r.restart()

	changed := append([]byte{^content[0]}, content[1:]...)
	r.wantError(source.Attach(r.ctx, file("a.pdf", changed, "key")), message.ErrRefused, message.ErrForked)

	var sent atomic.Int64
	again := r.resumeVia(source.State(), r.via(nil, func(p []byte) error {
		sent.Add(int64(len(p)))
		return nil
	}))
	resumed, from := file("a.pdf", content, "key"), int64(len(content))
	resumed.Progress = func(n int64) { from = min(from, n) }
	for range 2 {
		check(again.Attach(r.ctx, resumed))
	}
	handshakes := int64(10_000)
	if r.prekey.Load() != nil { // each try may send early data before it learns how much the inbox has
		handshakes += 2 * 16 << 10
	}
	if rest := int64(len(content)) - from; from < saved || sent.Load() > rest+rest/200+handshakes+int64(message.HashSize)*message.Chunks(rest) {
		t.Errorf("sent %d bytes for the last %d", sent.Load(), rest)
	}
	check(again.Attach(r.ctx, file("", nil, "")))

	messages := r.all()
	if len(messages) != 2 || *messages[0].Attachment != (Attachment{"a.pdf", int64(len(content))}) || messages[0].Stream != source.State().ID() {
		t.Fatalf("the inbox holds %+v", messages)
	}
	for i, want := range [][]byte{content, {}} {
		if got := must(io.ReadAll(must(r.OpenAttachment(r.ctx, messages[i].Ref)))); !bytes.Equal(got, want) {
			t.Fatalf("attachment %d changed on its way", i)
		}
	}
	r.interrupt(source, file("b.pdf", content, "abandoned"))
	r.pass(6 * day)
	r.pass(2 * day)
	r.wantError(source.Attach(r.ctx, file("b.pdf", content, "abandoned")), message.ErrRefused, message.ErrRemoved)
	r.interrupt(source, file("c.pdf", content, "deleted"))
	check(r.DeleteStream(r.ctx, source.State().ID()))
	r.wantEmpty()
}

func testASmallAttachmentIsSentAgainWithoutAsking(t *testing.T, r *rig) {
	source, content := r.source(), noise(message.ChunkSize)
	check(source.Attach(r.ctx, file("a.pdf", content, "key")))

	var sent atomic.Int64
	again := r.resumeVia(source.State(), r.via(nil, func(p []byte) error {
		sent.Add(int64(len(p)))
		return nil
	}))
	check(again.Attach(r.ctx, file("a.pdf", content, "key")))
	if sent.Load() < int64(len(content)) {
		t.Errorf("only %d bytes were sent, so the source waited to hear what the inbox holds", sent.Load())
	}
	for _, changed := range [][]byte{append([]byte{^content[0]}, content[1:]...), content[1:], nil} {
		r.wantError(again.Attach(r.ctx, file("a.pdf", changed, "key")), message.ErrRefused, message.ErrForked)
	}
	messages := r.all()
	if len(messages) != 1 || !bytes.Equal(must(io.ReadAll(must(r.OpenAttachment(r.ctx, messages[0].Ref)))), content) {
		t.Errorf("the inbox holds %+v", messages)
	}
}

// Chunks that are still on their way must not bring a deleted upload back.
func testDeletionDuringAnUpload(t *testing.T, r *rig) {
	source, upload := r.source(), file("a.pdf", noise(12<<20), "")
	deletion := sync.OnceFunc(func() { check(r.DeleteStream(r.ctx, source.State().ID())) })
	upload.Progress = func(saved int64) {
		if saved > 0 {
			deletion()
		}
	}
	r.wantError(source.Attach(r.ctx, upload), message.ErrRefused, message.ErrRemoved)
	r.wantEmpty()
}

func testQuota(t *testing.T, r *rig) {
	big := strings.Repeat("x", 60_000)
	source := r.source()
	r.wantError(r.send(source, big, big, "small"), message.ErrRefused, message.ErrQuota)
	r.wantTexts(big)

	other := r.source()
	r.wantError(other.Attach(r.ctx, file("f", noise(100_000), "")), message.ErrRefused, message.ErrQuota)
	r.wantError(r.send(other, big, big[:35_000]), message.ErrRefused, ErrFull)
	if status := must(r.Status(r.ctx)); status.Bytes+status.Room != 150_000 || status.Room > 30_000 {
		t.Errorf("status %+v", status)
	}

	check(r.Delete(r.ctx, r.all()[0].Ref))
	check(r.send(r.resume(source.State()), big, "small"))
	r.wantTexts(big, big, "small")
}

func testRetention(t *testing.T, r *rig) {
	source := r.source()
	start := source.State()
	check(r.send(source, "old"))
	check(source.Attach(r.ctx, file("old", noise(70_000), "")))
	must(r.Reply(r.ctx, start.ID(), []byte("old reply"), ""))
	r.pass(20 * day)
	check(r.send(source, "new"))
	must(r.Reply(r.ctx, start.ID(), []byte("new reply"), ""))
	r.pass(11 * day)

	again := r.resume(start)
	check(r.send(again, "old"))
	r.wantTexts("new")
	first, second := must(again.Receive(r.ctx)), must(again.Receive(r.ctx))
	if !first.Withdrawn || len(first.Body) > 0 || second.Withdrawn || string(second.Body) != "new reply" {
		t.Fatalf("got replies %+v and %+v", first, second)
	}
	r.pass(20 * day)
	r.wantEmpty()
}

func testExpiry(t *testing.T, r *rig) {
	past := r.newState() // as version 1 began them
	past.Name, past.Expiry = StreamID{}, message.DayOf(time.Now())
	r.wantError(r.send(r.resume(past), "x"), message.ErrExpired)

	start := r.newState()
	check(r.send(r.resume(start), "one"))
	must(r.Reply(r.ctx, start.ID(), []byte("reply"), "key"))
	r.pass(time.Until(must(r.Streams(r.ctx, StreamID{}, 0))[0].Expires) + 10*day)
	r.wantTexts("one") // expiry deletes no message
	check(r.DeleteStream(r.ctx, start.ID()))
	r.pass(10 * day)
	if streams := must(r.Streams(r.ctx, StreamID{}, 0)); len(streams) != 0 {
		t.Fatalf("the inbox still knows %v", streams)
	}
	r.wantError(r.send(r.resume(start), "one"), message.ErrRefused, message.ErrExpired)
	r.wantEmpty()
}

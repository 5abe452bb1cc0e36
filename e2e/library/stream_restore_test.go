package library_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/base/proof"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/inboxtest"
	"lanternpost/lab/resume"
)

// desk is an inbox that can be backed up and restored, with one source.
type desk struct {
	*inbox.Inbox
	t          *testing.T
	dir, place string
	quota      inbox.Size
	client     *lanternpost.Client
	stream     *lanternpost.Stream
}

func newDesk(t *testing.T) *desk {
	d := &desk{t: t, place: testkit.ServerAddress(), client: sharedNetwork(t).NewClient(t)}
	d.start(t.TempDir())
	d.stream = openStream(t, d.client, d.Key()+"@"+d.place)
	return d
}

func (d *desk) start(dir string) {
	store := filepath.Join(dir, "store")
	if copied, _ := proof.IsCopy(store); !copied {
		_ = proof.Anchor(store) // an earlier release's unpacked files stand for the originals, and a new folder has none
	}
	in := testkit.Must(inbox.Open(d.t.Context(), inbox.Config{Dir: dir, Quota: d.quota}))
	d.t.Cleanup(func() { in.Close() }) // at once, or a failure below has the folder removed under the store, whose panic hides that failure
	listener := testkit.Must(net.Listen("tcp", d.place))
	testkit.Must(0, inboxtest.GoOn(d.t.Context(), in))
	testkit.StartServing(listener, in.Serve)
	d.Inbox, d.dir = in, dir
}

func (d *desk) copyTo(backup string) {
	testkit.Must(0, errors.Join(d.Close(), os.CopyFS(backup, os.DirFS(d.dir))))
	testkit.Must(0, filepath.WalkDir(backup, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
	d.start(d.dir)
}

func (d *desk) goBackTo(backup string) {
	testkit.Must(0, d.Close())
	d.start(backup)
}

// backUp returns a function that restores the backup, and returns what the stream's next call then says.
func (d *desk) backUp() (restore func() error) {
	backup := d.t.TempDir()
	d.copyTo(backup)
	return func() error {
		d.goBackTo(backup)
		return errOf(d.stream.Waiting(testkit.Context(d.t)))
	}
}

func (d *desk) send(key, text string) (number uint64) {
	ctx := testkit.Context(d.t)
	delivery := testkit.Must(d.stream.SendKeyed(ctx, key, []byte(text)))
	testkit.Must(0, delivery.Wait(ctx))
	return delivery.Number()
}

func (d *desk) attach(text string) (number uint64) {
	return testkit.Must(d.stream.Attach(testkit.Context(d.t), lanternpost.Attachment{Content: strings.NewReader(text), Size: int64(len(text)), ResumeKey: text}))
}

func (d *desk) messages() []inbox.Message {
	return testkit.Must(d.ReadStream(testkit.Context(d.t), streamID(d.stream), inbox.Ref{}, 0))
}

func TestALossNamesWhatIsGoneAndAKeyKeepsAMessagesID(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.send("a", "same")
	d.attach("kept")
	restore := d.backUp()
	first, last := d.send("b", "same"), d.send("", "unkeyed")
	firstFile, lastFile := d.attach("lost"), d.attach("lost too")
	before := d.messages()
	expectLoss(t, restore(), message.Runs{{first, last}}, message.Runs{{firstFile, lastFile}})
	d.send("b", "same")
	if after := d.messages(); len(after) != 3 || after[2].Number != 4 || after[2].ID != before[2].ID || after[2].ID == after[0].ID {
		t.Errorf("the inbox had %+v, and has %+v", before, after)
	}
}

func expectLoss(t *testing.T, err error, messages, files message.Runs) {
	t.Helper()
	if loss, _ := errors.AsType[*message.Loss](err); !errors.Is(err, lanternpost.ErrInboxLost) || !reflect.DeepEqual(loss, &message.Loss{Messages: messages, Files: files}) {
		t.Fatalf("the restore gave %v", err)
	}
}

func TestALossIsExactHoweverLongAndAfterAnEarlierOne(t *testing.T) {
	t.Parallel()
	const count = 3 * message.MaxRecent
	d, ctx := asked(t), testkit.Context(t)
	first := d.backUp()
	kept, keptFile := d.send("key", "kept at first"), d.attach("kept at first")
	second := d.backUp()
	for range count {
		testkit.Must(d.stream.Send(ctx, []byte("lost")))
	}
	testkit.Must(0, d.stream.Flush(ctx))
	lostFile := d.attach("lost")
	expectLoss(t, second(), message.Runs{{kept + 1, kept + count}}, message.Runs{{lostFile, lostFile}})
	if text, file := d.send("key", "kept at first"), d.attach("kept at first"); text != kept || file != keptFile || len(d.messages()) != 3 {
		t.Errorf("the repeats are message %d and file %d, and the inbox has %d", text, file, len(d.messages()))
	}
	later, laterFile := d.send("", "later"), d.attach("later")
	expectLoss(t, first(), message.RunsOf(kept, later), message.RunsOf(keptFile, laterFile))
}

// Each is the first call after a restore, and is made again.
func TestEveryCallOfAStreamTellsALossOnceAndItCarriesOn(t *testing.T) {
	t.Parallel()
	for name, call := range map[string]func(*desk, *lanternpost.Delivery) error{
		"Wait":    func(d *desk, sent *lanternpost.Delivery) error { return sent.Wait(testkit.Context(d.t)) },
		"Flush":   func(d *desk, _ *lanternpost.Delivery) error { return d.stream.Flush(testkit.Context(d.t)) },
		"Waiting": func(d *desk, _ *lanternpost.Delivery) error { return errOf(d.stream.Waiting(testkit.Context(d.t))) },
		"Receive": func(d *desk, _ *lanternpost.Delivery) error { return errOf(d.stream.Receive(testkit.Context(d.t))) },
		"Send": func(d *desk, sent *lanternpost.Delivery) error {
			<-sent.Done()
			return errOf(d.stream.SendKeyed(testkit.Context(d.t), "key", []byte("last")))
		},
		"Attach": func(d *desk, _ *lanternpost.Delivery) error {
			return errOf(d.stream.Attach(testkit.Context(d.t), lanternpost.Attachment{Content: strings.NewReader("x"), Size: 1, ResumeKey: "key"}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, backup := asked(t), t.TempDir()
			testkit.Must(d.Reply(t.Context(), streamID(d.stream), []byte("answer"), ""))
			d.copyTo(backup)
			lost := d.send("", "lost")
			testkit.Must(0, d.Close())
			if name == "Receive" { // which would return a reply that had already come
				d.start(d.dir)
				testkit.Must(d.stream.Receive(testkit.Context(t)))
				testkit.Must(0, d.Close())
			}
			sent := testkit.Must(d.stream.Send(t.Context(), []byte("on its way")))
			d.start(backup)
			expectLoss(t, call(d, sent), message.Runs{{lost, lost}}, nil)
			testkit.Must(d.Reply(t.Context(), streamID(d.stream), []byte("another"), ""))
			testkit.Must(0, errors.Join(call(d, sent), sent.Wait(testkit.Context(t)), d.stream.Flush(testkit.Context(t)), d.stream.Close()))
			if got := d.texts(); strings.TrimSuffix(got, ",last") != "ask,on its way" {
				t.Errorf("the inbox has %s", got)
			}
		})
	}
}

func (d *desk) texts() string {
	var texts []string
	for _, m := range d.messages() {
		if m.Attachment == nil {
			texts = append(texts, string(m.Body))
		}
	}
	return strings.Join(texts, ",")
}

func TestCloseTellsALossThatNoCallHas(t *testing.T) {
	t.Parallel()
	d, backup := asked(t), t.TempDir()
	d.copyTo(backup)
	file := d.attach("minutes")
	testkit.Must(0, d.Close())
	sent := testkit.Must(d.stream.Send(t.Context(), []byte("on its way")))
	d.start(backup)
	<-sent.Done()
	expectLoss(t, d.stream.Close(), nil, message.Runs{{file, file}})
}

// A state's recent list has only the last hundred or so.
func TestNoReplyComesTwiceHoweverLongAgoItCame(t *testing.T) {
	t.Parallel()
	const count = 2 * message.MaxRecent
	d, ctx := asked(t), testkit.Context(t)
	postAll := func() {
		for i := range count {
			testkit.Must(d.Reply(ctx, streamID(d.stream), []byte("old"), fmt.Sprint(i)))
		}
	}
	restore := d.backUp()
	postAll()
	for range count {
		d.stream.Keep(testkit.Must(d.stream.Receive(ctx)))
	}
	testkit.Must(0, restore())
	postAll()
	testkit.Must(d.Reply(ctx, streamID(d.stream), []byte("new"), "new"))
	if waiting, next := testkit.Must(d.stream.Waiting(ctx)), testkit.Must(d.stream.Receive(ctx)); waiting != 1 || string(next.Body) != "new" {
		t.Errorf("%d replies were waiting, and the first is %s", waiting, next.Body)
	}
}

func TestAfterALossNoReplyComesTwiceAndAllCountAsTaken(t *testing.T) {
	t.Parallel()
	d, ctx := newDesk(t), testkit.Context(t)
	d.send("", "ask")
	id, content := streamID(d.stream), testkit.Random(100_000)
	post := func(text string) { testkit.Must(d.Reply(ctx, id, []byte(text), text)) }
	postFile := func(key string) {
		testkit.Must(d.ReplyFile(ctx, id, inbox.Attachment{Name: key, Size: int64(len(content))}, bytes.NewReader(content), key))
	}
	post("held")
	postFile("held file")
	restore := d.backUp()
	post("lost")
	postFile("lost file")
	for _, posted := range testkit.Must(d.Replies(ctx, id, 0, 0)) {
		reply := testkit.Must(d.stream.Receive(ctx))
		if d.stream.Keep(reply); reply.ID != fmt.Sprint(posted.ID) {
			t.Errorf("the source has %s for %s", reply.ID, posted.ID)
		} else if reply.File != nil {
			testkit.Must(0, d.stream.DownloadFile(ctx, *reply.File, filepath.Join(t.TempDir(), "file"), nil))
		}
	}
	testkit.Must(0, restore())
	postFile("lost file")
	post("new")
	post("lost")
	if waiting := testkit.Must(d.stream.Waiting(ctx)); waiting != 1 {
		t.Errorf("%d replies are waiting", waiting)
	}
	reply := testkit.Must(d.stream.Receive(ctx))
	if d.stream.Keep(reply); string(reply.Body) != "new" {
		t.Fatalf("the source got %+v", reply)
	}
	testkit.Must(0, d.stream.Flush(ctx))
	for _, reply := range testkit.Must(d.Replies(ctx, id, 0, 0)) {
		if !reply.Taken {
			t.Errorf("reply %d is not taken", reply.Number)
		}
	}
}

// heldContent waits for its gate before any read.
type heldContent struct {
	io.ReaderAt
	reached func()
	gate    chan struct{}
}

func (c heldContent) ReadAt(p []byte, offset int64) (int, error) {
	c.reached()
	<-c.gate
	return c.ReaderAt.ReadAt(p, offset)
}

// The stream sleeps, so no connection of its own makes one mark of the uploads' many.
func TestManyUploadsAtOnceTellOfNoLoss(t *testing.T) {
	t.Parallel()
	d, ctx := newDesk(t), testkit.Context(t)
	old := resume.State(d.stream)
	d.send("", "one")
	testkit.Must(0, d.stream.Close())
	d.stream = testkit.Must(resume.Stream(d.client, old))
	if err := testkit.Must(d.stream.Send(ctx, []byte("another"))).Wait(ctx); !errors.Is(err, lanternpost.ErrForked) {
		t.Fatal(err)
	}
	testkit.Must(d.stream.Waiting(ctx))
	var reached sync.WaitGroup
	gates, outcomes := make([]chan struct{}, 40), make(chan error)
	for i := range gates {
		reached.Add(1)
		gates[i] = make(chan struct{})
		content := heldContent{strings.NewReader("scan"), sync.OnceFunc(reached.Done), gates[i]}
		go func() { outcomes <- errOf(d.stream.Attach(ctx, lanternpost.Attachment{Content: content, Size: 4})) }()
	}
	reached.Wait()
	fallAsleep(ctx, t, d.client, d.stream)
	for _, gate := range gates { // one by one, so that each has a mark of its own
		close(gate)
		testkit.Must(0, <-outcomes)
	}
	if _, err := d.stream.Waiting(ctx); err != nil || len(d.messages()) != 1+len(gates) {
		t.Errorf("the inbox has %d messages and files: %v", len(d.messages()), err)
	}
}

func TestAFileThatWasLostBeforeItsDownloadIsOfferedAgain(t *testing.T) {
	t.Parallel()
	d, ctx, path := newDesk(t), testkit.Context(t), filepath.Join(t.TempDir(), "file")
	d.send("", "ask")
	post := func() {
		testkit.Must(d.ReplyFile(ctx, streamID(d.stream), inbox.Attachment{Size: 4}, strings.NewReader("scan"), "key"))
	}
	restore := d.backUp()
	post()
	first := testkit.Must(d.stream.Receive(ctx))
	testkit.Must(0, restore())
	if err := d.stream.DownloadFile(ctx, *first.File, path, nil); !errors.Is(err, lanternpost.ErrInboxLost) {
		t.Fatalf("the download gave %v", err)
	}
	if post(); testkit.Must(d.stream.Waiting(ctx)) != 1 || testkit.Must(d.stream.Receive(ctx)).ID != first.ID {
		t.Error("the file was passed over")
	}
}

func TestAFileThatALossTakesIsOfferedAgainThoughItsDownloadMeetsTheLoss(t *testing.T) {
	t.Parallel()
	d, ctx, backup := asked(t), testkit.Context(t), t.TempDir()
	post := func() {
		testkit.Must(d.ReplyFile(ctx, streamID(d.stream), inbox.Attachment{Size: 4}, strings.NewReader("scan"), "key"))
	}
	d.copyTo(backup)
	post()
	first := testkit.Must(d.stream.Receive(ctx))
	d.goBackTo(backup)
	if err := d.stream.DownloadFile(ctx, *first.File, filepath.Join(t.TempDir(), "file"), nil); !errors.Is(err, lanternpost.ErrInboxLost) {
		t.Fatalf("the download gave %v", err)
	}
	testkit.Must(d.stream.Waiting(ctx))
	if post(); testkit.Must(d.stream.Waiting(ctx)) != 1 || testkit.Must(d.stream.Receive(ctx)).ID != first.ID {
		t.Error("the file was passed over")
	}
}

func TestALossDoesNotCallAReplyTakenThatWasNeverKept(t *testing.T) {
	t.Parallel()
	d, ctx, backup := newDesk(t), testkit.Context(t), t.TempDir()
	d.send("", "ask")
	id := streamID(d.stream)
	testkit.Must(d.Post(ctx, inbox.Outgoing{Stream: id, Body: []byte("answer"), Erase: true}))
	d.copyTo(backup)
	reply := testkit.Must(d.stream.Receive(ctx))
	d.send("", "lost")
	testkit.Must(0, d.Close())
	d.start(backup)
	if _, err := d.stream.Waiting(ctx); !errors.Is(err, lanternpost.ErrInboxLost) {
		t.Fatalf("the restore gave %v", err)
	}
	taken := func() bool {
		testkit.Must(d.stream.Waiting(ctx))
		testkit.Must(0, d.stream.Flush(ctx))
		return testkit.Must(d.Replies(ctx, id, 0, 0))[0].Taken
	}
	if taken() {
		t.Error("the reply is taken and erased, though the application has yet to store it")
	}
	if d.stream.Keep(reply); !taken() {
		t.Error("the reply is not taken once it is kept")
	}
}

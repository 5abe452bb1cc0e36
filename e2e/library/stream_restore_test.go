package library_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

// desk is an inbox that can be backed up and restored, with one source.
type desk struct {
	*inbox.Inbox
	t          *testing.T
	dir, place string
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
	in, listener := testkit.Must(inbox.Open(d.t.Context(), inbox.Config{Dir: dir})), testkit.Must(net.Listen("tcp", d.place))
	testkit.StartServing(listener, in.Serve)
	d.t.Cleanup(func() { in.Close() })
	d.Inbox, d.dir = in, dir
}

func (d *desk) copyTo(backup string) {
	testkit.Must(0, errors.Join(d.Close(), os.CopyFS(backup, os.DirFS(d.dir))))
	testkit.Must(0, filepath.WalkDir(backup, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
	d.start(d.dir)
}

// backUp returns a function that restores the backup, and resumes the stream after the loss that it returns.
func (d *desk) backUp() (restore func() lanternpost.LossError) {
	backup := d.t.TempDir()
	d.copyTo(backup)
	return func() lanternpost.LossError {
		testkit.Must(0, d.Close())
		d.start(backup)
		_, err := d.stream.Waiting(testkit.Context(d.t))
		loss, ok := errors.AsType[*lanternpost.LossError](err)
		if !ok {
			d.t.Fatalf("the restore gave %v", err)
		}
		_ = d.stream.Close()
		d.stream = testkit.Must(d.client.ResumeStream(testkit.Must(lanternpost.ParseStreamState(d.stream.State().Export()))))
		return *loss
	}
}

func (d *desk) send(key, text string) {
	ctx := testkit.Context(d.t)
	testkit.Must(0, testkit.Must(d.stream.SendKeyed(ctx, key, []byte(text))).Wait(ctx))
}

func (d *desk) attach(text string) error {
	return d.stream.Attach(testkit.Context(d.t), lanternpost.Attachment{Content: strings.NewReader(text), Size: int64(len(text)), ResumeKey: text})
}

func (d *desk) messages() []inbox.Message {
	return testkit.Must(d.ReadStream(testkit.Context(d.t), streamID(d.stream), inbox.Ref{}, 0))
}

func TestALossNamesWhatIsGoneAndAKeyKeepsAMessagesID(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.send("a", "same")
	testkit.Must(0, d.attach("kept"))
	restore := d.backUp()
	d.send("b", "same")
	d.send("", "unkeyed")
	testkit.Must(0, errors.Join(d.attach("lost"), d.attach("lost too")))
	before := d.messages()
	if loss := restore(); loss != (lanternpost.LossError{FirstMessage: 2, LastMessage: 3, Files: 2}) {
		t.Errorf("the loss is %+v", loss)
	}
	d.send("b", "same")
	if after := d.messages(); len(after) != 3 || after[2].Number != 4 || after[2].ID != before[2].ID || after[2].ID == after[0].ID {
		t.Errorf("the inbox had %+v, and has %+v", before, after)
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
		if d.stream.Keep(reply.Number); reply.ID != fmt.Sprint(posted.ID) {
			t.Errorf("the source has %s for %s", reply.ID, posted.ID)
		} else if reply.File != nil {
			testkit.Must(0, d.stream.DownloadFile(ctx, *reply.File, filepath.Join(t.TempDir(), "file"), nil))
		}
	}
	if loss := restore(); loss != (lanternpost.LossError{RepliesMayRepeat: true}) {
		t.Errorf("the loss is %+v", loss)
	}
	postFile("lost file")
	post("new")
	post("lost")
	if waiting := testkit.Must(d.stream.Waiting(ctx)); waiting != 1 {
		t.Errorf("%d replies are waiting", waiting)
	}
	if reply := testkit.Must(d.stream.Receive(ctx)); reply.Number != 5 || string(reply.Body) != "new" {
		t.Fatalf("the source got %+v", reply)
	}
	d.stream.Keep(5)
	testkit.Must(0, d.stream.Flush(ctx))
	for _, reply := range testkit.Must(d.Replies(ctx, id, 0, 0)) {
		if !reply.Taken {
			t.Errorf("reply %d is not taken", reply.Number)
		}
	}
}

// No connection of the stream's own is left to make one mark of the uploads' many.
func TestManyUploadsAtOnceTellOfNoLoss(t *testing.T) {
	t.Parallel()
	d, ctx := newDesk(t), testkit.Context(t)
	old := d.stream.State()
	d.send("", "one")
	testkit.Must(0, d.stream.Close())
	ended := testkit.Must(d.client.ResumeStream(old))
	if err := testkit.Must(ended.Send(ctx, []byte("another"))).Wait(ctx); !errors.Is(err, lanternpost.ErrForked) {
		t.Fatal(err)
	}
	var reached sync.WaitGroup
	gates, outcomes := make([]chan struct{}, 40), make(chan error)
	for i := range gates {
		reached.Add(1)
		gates[i] = make(chan struct{})
		content := heldContent{strings.NewReader("scan"), sync.OnceFunc(reached.Done), gates[i]}
		go func() { outcomes <- ended.Attach(ctx, lanternpost.Attachment{Content: content, Size: 4}) }()
	}
	reached.Wait()
	for _, gate := range gates { // one by one, so that each has a mark of its own
		close(gate)
		testkit.Must(0, <-outcomes)
	}
	if _, err := testkit.Must(d.client.ResumeStream(ended.State())).Waiting(ctx); err != nil || len(d.messages()) != 1+len(gates) {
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
	restore()
	if err := d.stream.DownloadFile(ctx, *first.File, path, nil); !errors.Is(err, lanternpost.ErrInboxLost) {
		t.Fatalf("the download gave %v", err)
	}
	if post(); testkit.Must(d.stream.Waiting(ctx)) != 1 || testkit.Must(d.stream.Receive(ctx)).ID != first.ID {
		t.Error("the file was passed over")
	}
}

func TestAFileThatIsGivenUpAfterTheStateWasTakenIsOfferedAgain(t *testing.T) {
	t.Parallel()
	d, ctx, backup := newDesk(t), testkit.Context(t), t.TempDir()
	d.send("", "ask")
	post := func() {
		testkit.Must(d.ReplyFile(ctx, streamID(d.stream), inbox.Attachment{Size: 4}, strings.NewReader("scan"), "key"))
	}
	d.copyTo(backup)
	post()
	first := testkit.Must(d.stream.Receive(ctx))
	testkit.Must(0, d.Close())
	d.start(backup)
	_, told := d.stream.Waiting(ctx)
	state := d.stream.State()
	if err := d.stream.DownloadFile(ctx, *first.File, filepath.Join(t.TempDir(), "file"), nil); !errors.Is(told, lanternpost.ErrInboxLost) || !errors.Is(err, lanternpost.ErrInboxLost) {
		t.Fatalf("the stream gave %v, and the download %v", told, err)
	}
	resumed := testkit.Must(d.client.ResumeStream(state))
	if post(); testkit.Must(resumed.Waiting(ctx)) != 1 || testkit.Must(resumed.Receive(ctx)).ID != first.ID {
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
	resumed := testkit.Must(d.client.ResumeStream(d.stream.State()))
	taken := func() bool {
		testkit.Must(resumed.Waiting(ctx))
		testkit.Must(0, resumed.Flush(ctx))
		return testkit.Must(d.Replies(ctx, id, 0, 0))[0].Taken
	}
	if taken() {
		t.Error("the reply is taken and erased, though the application has yet to store it")
	}
	if resumed.Keep(reply.Number); !taken() {
		t.Error("the reply is not taken once it is kept")
	}
}

package library_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// answered is a post whose source has written, and has a folder for the replies' files.
type answered struct {
	*post
	into   lanternpost.ReceiveOptions
	losses []*lanternpost.Loss
}

func answer(p *post) *answered {
	a := &answered{post: p, into: lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Into: p.t.TempDir()}}
	p.cfg.OnLoss = func(loss *lanternpost.Loss) error { a.losses = append(a.losses, loss); return nil }
	testkit.Must(0, p.open().Send(testkit.Context(p.t), letter("", "hello"), nil))
	return a
}

func (a *answered) postFiles(names ...string) {
	id := a.id()
	for _, name := range names {
		testkit.Must(a.ReplyFile(a.t.Context(), id, inbox.Attachment{Name: name, Size: int64(len(name))}, strings.NewReader(name), name))
	}
}

func (a *answered) postText(text string) {
	testkit.Must(a.Reply(a.t.Context(), a.id(), []byte(text), text))
}

// snapshot returns what takes the inbox back to this moment.
func (a *answered) snapshot() (restore func()) {
	backup := a.t.TempDir()
	a.copyTo(backup)
	return func() { a.restoreFrom(backup) }
}

func (a *answered) expectTaken(want ...bool) {
	a.t.Helper()
	var taken []bool
	for _, reply := range testkit.Must(a.Replies(a.t.Context(), a.id(), 0, 0)) {
		taken = append(taken, reply.Taken)
	}
	streams := testkit.Must(a.Streams(a.t.Context(), inbox.StreamID{}, 0))
	count := streams[slices.IndexFunc(streams, func(s inbox.Stream) bool { return s.ID == a.id() })].RepliesReceived
	if !slices.Equal(taken, want) || int(count) != strings.Count(fmt.Sprint(want), "true") {
		a.t.Errorf("taken: %v, and %d received, want %v", taken, count, want)
	}
}

// expectNew compares the texts or the files' names, of the replies that come as new. A doubtful one ends in "?".
func (a *answered) expectNew(want ...string) {
	a.t.Helper()
	var got []string
	err := a.open().Receive(testkit.Context(a.t), a.into, func(r lanternpost.Received) error {
		if r.File != nil {
			r.Body = []byte(r.File.Name)
		}
		if !r.Seen {
			got = append(got, string(r.Body)+map[bool]string{true: "?"}[r.Doubtful])
		}
		return nil
	})
	if err != nil || !slices.Equal(got, want) {
		a.t.Fatalf("%v, after %q, want %q", err, got, want)
	}
}

func (a *answered) receive(options lanternpost.ReceiveOptions) (given []lanternpost.Received) {
	a.t.Helper()
	if err := a.open().Receive(testkit.Context(a.t), options, func(r lanternpost.Received) error { given = append(given, r); return nil }); err != nil {
		a.t.Fatal(err)
	}
	return given
}

// stopAt has the handler take the replies before the one in some place, and fail for that.
func (a *answered) stopAt(options lanternpost.ReceiveOptions, place int) {
	a.t.Helper()
	options.Has = lanternpost.CannotTell
	err := a.open().Receive(testkit.Context(a.t), options, func(lanternpost.Received) error {
		if place--; place == 0 {
			return errStopped
		}
		return nil
	})
	if !errors.Is(err, errStopped) {
		a.t.Fatalf("it ended with %v", err)
	}
}

func TestAFileIsTakenOnlyOnceItIsHandledAndCommitted(t *testing.T) {
	t.Parallel()
	for _, all := range []bool{false, true} {
		t.Run(fmt.Sprint("all=", all), func(t *testing.T) {
			t.Parallel()
			a := answer(newPost(t))
			if a.postFiles("a", "b", "c"); all {
				a.expectReplies(lanternpost.ReceiveOptions{}, ": ", ": ", ": ")
			}
			a.into.All = all
			uncommitted := a.into
			uncommitted.Commit = func() error { return errStopped }
			a.stopAt(uncommitted, 0)
			a.expectTaken(false, false, false)
			a.stopAt(a.into, 1)
			a.expectTaken(false, false, false)
			a.expectReplies(a.into, ": a a", ": b b", ": c c")
			a.expectTaken(true, true, true)
		})
	}
}

func TestTheNextCallConfirmsAFileThatWasHandled(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	a.postFiles("a")
	ctx, interrupt := context.WithCancel(testkit.Context(t))
	defer interrupt()
	cut := a.into
	cut.Commit = func() error { interrupt(); return a.Close() }
	if err := a.open().Receive(ctx, cut, func(lanternpost.Received) error { return nil }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	a.start(a.dir)
	a.expectTaken(false)
	restore := a.snapshot()
	a.expectReplies(lanternpost.ReceiveOptions{})
	a.expectTaken(true)
	restore()
	a.expectReplies(lanternpost.ReceiveOptions{})
	a.expectTaken(true)
}

func TestASealedFileThatCannotBeOpenedIsNotTaken(t *testing.T) {
	t.Parallel()
	a := answer(newSealedPost(t))
	testkit.Must(0, os.Mkdir(a.sealedForm(), 0o700))
	if a.open().Receive(testkit.Context(t), a.into, func(lanternpost.Received) error { return nil }) == nil {
		t.Fatal("a folder was not in its way")
	}
	a.expectTaken(false)
	a.expectReplies(lanternpost.ReceiveOptions{Into: t.TempDir()}, "alice: form fill in")
	a.expectTaken(true)
}

// sealedForm posts a first reply, and returns where it is to be saved.
func (a *answered) sealedForm() string {
	testkit.Must(0, a.threadOf(alice).ReplyFile(a.t.Context(), "", "form", strings.NewReader("fill in")))
	var id string
	err := a.open().Receive(testkit.Context(a.t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, func(r lanternpost.Received) error { id = r.ID; return errStopped })
	if !errors.Is(err, errStopped) {
		a.t.Fatal(err)
	}
	return filepath.Join(a.into.Into, "reply-"+id[16:]+"-form")
}

func TestAnEmptyFileThatHoldsASealedFilesNameIsNotTakenForIt(t *testing.T) {
	t.Parallel()
	a := answer(newSealedPost(t))
	testkit.Must(0, os.WriteFile(a.sealedForm(), nil, 0o600))
	a.expectReplies(a.into, "alice: form fill in")
}

func TestFilesThatWereDownloadedAndNotShownOutlastARestore(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	var want []string
	for number := 1; number <= 170; number++ { // more than a state lists
		a.postFiles(fmt.Sprint("f", number))
		want = append(want, fmt.Sprint("f", number))
	}
	restore := a.snapshot()
	a.postText("lost")
	downloaded := make(chan struct{}, 2*len(want))
	a.cfg.OnProgress = func(p lanternpost.Progress) { // the second ends last but for the first, and so is listed
		switch p.Name {
		case "f1":
			testkit.Eventually(t, "the second is downloaded", func() bool { return len(downloaded) >= len(want)-1 })
		case "f2":
			testkit.Eventually(t, "the others are downloaded", func() bool { return len(downloaded) >= len(want)-2 })
		}
		downloaded <- struct{}{}
	}
	a.stopAt(a.into, 3) // behind the text and the first
	restore()
	a.expectNew(want[1:]...)
}

func TestRepliesThatNoHandlerHadAreNewAfterARestore(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	restore := a.snapshot()
	a.postFiles("first", "given", "again", "lost")
	a.stopAt(a.into, 2)
	restore()
	a.postText("new")
	a.postFiles("again")
	a.postText("last")
	a.expectNew("new", "again", "last")
}

func TestAWithheldReplyIsNotTaken(t *testing.T) {
	t.Parallel()
	a, ctx := answer(newSealedPost(t)), testkit.Context(t)
	former := a.threadOf(alice)
	testkit.Must(0, former.Reply(ctx, "", []byte("read")))
	a.expectReplies(a.into, "alice: read")
	testkit.Must(0, errors.Join(former.Reply(ctx, "", []byte("unread")), former.ReplyFile(ctx, "", "form", strings.NewReader("fill in"))))
	testkit.Must(a.Post(ctx, inbox.Outgoing{Stream: a.id(), Body: []byte("unsigned"), Erase: true}))
	testkit.Must(0, a.threadOf(bob).Reply(ctx, "", []byte("later")))
	restore := a.snapshot()

	a.takeReporters(bob)
	left, unsealed := ": it is signed with a key of alice that the newsroom's invitation no longer has", ": "+seal.ErrUnsealed.Error()
	a.expectReplies(a.into, left, left, unsealed, "bob: later")
	a.expectTaken(true, false, false, false, true)
	restore()
	a.expectReplies(a.into)
	a.expectTaken(true, false, false, false, true)
	a.into.All = true
	a.expectReplies(a.into, "alice: read", left, left, unsealed, "bob: later")

	a.takeReporters(alice, bob)
	a.expectReplies(a.into, "alice: read", "alice: unread", "alice: form fill in", unsealed, "bob: later")
	a.expectTaken(true, true, true, false, true)
}

func TestASealedReplyThatIsPostedAgainAfterARestoreArrivesOnce(t *testing.T) {
	t.Parallel()
	a, ctx := answer(newSealedPost(t)), testkit.Context(t)
	post := func() {
		thread := a.threadOf(bob)
		testkit.Must(0, errors.Join(thread.Reply(ctx, "key", []byte("yes")), thread.ReplyFile(ctx, "key", "form", strings.NewReader("fill in"))))
	}
	restore := a.snapshot()
	post()
	a.expectNew("yes", "form")
	restore()
	post()
	a.expectReplies(lanternpost.ReceiveOptions{})
	a.expectTaken(true, true)
	testkit.Must(0, a.threadOf(bob).Reply(ctx, "", []byte("new")))
	testkit.Must(a.Reply(ctx, a.id(), testkit.Must(a.Replies(ctx, a.id(), 0, 0))[0].Body, ""))
	a.expectNew("new")
	a.expectReplies(lanternpost.ReceiveOptions{All: true, Into: t.TempDir()}, "bob: yes", "bob: form fill in", "bob: new")
}

func TestACopyOfADeletedSealedReplyIsShownAgainOnlyUnderThatOnesID(t *testing.T) {
	t.Parallel()
	a, ctx := answer(newSealedPost(t)), testkit.Context(t)
	testkit.Must(0, a.threadOf(bob).Reply(ctx, "", []byte("yes")))
	original := testkit.Must(a.Replies(ctx, a.id(), 0, 0))[0]
	testkit.Must(a.Reply(ctx, a.id(), original.Body, ""))
	first := a.receive(a.into)
	a.expectTaken(true, true)
	testkit.Must(0, a.Withdraw(ctx, a.id(), original.Ref))
	a.into.All = true
	a.expectReplies(a.into, ": ", "bob: yes")
	for _, again := range a.receive(a.into) {
		if len(first) != 1 || again.ID != first[0].ID || !again.Seen {
			t.Errorf("%+v has become %+v", first, again)
		}
	}
}

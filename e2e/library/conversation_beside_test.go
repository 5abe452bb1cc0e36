package library_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
)

// A photo is too large to keep its place among the texts, and a video does not share its circuit.
const photoSize, videoSize = message.ChunkSize + 1, message.SmallFile + 1

// holdFiles stops each file at its first progress, until release.
func (p *post) holdFiles() (held <-chan struct{}, release func()) {
	began, released := make(chan struct{}), make(chan struct{})
	begin, release := sync.OnceFunc(func() { close(began) }), sync.OnceFunc(func() { close(released) })
	p.cfg.OnProgress = func(lanternpost.Progress) { begin(); <-released }
	p.t.Cleanup(release)
	return began, release
}

func padded(name string, size int) []byte {
	return []byte(name + strings.Repeat(" ", max(size-len(name), 0)))
}

// postPadded posts a file that holds its name, and then spaces.
func (a *answered) postPadded(name string, size int) {
	if content := bytes.NewReader(padded(name, size)); a.cfg.Invitation == nil {
		testkit.Must(a.ReplyFile(a.t.Context(), a.id(), inbox.Attachment{Name: name, Size: content.Size()}, content, name))
	} else {
		testkit.Must(0, a.threadOf(bob).ReplyFile(a.t.Context(), name, name, content))
	}
}

// wordsOf returns a text, or what a saved file holds before its spaces.
func wordsOf(r lanternpost.Received) string {
	if r.Path != "" {
		r.Body = testkit.Must(os.ReadFile(r.Path))
	}
	return strings.TrimSpace(string(r.Body))
}

func TestATextLeavesWhileAnEarlierFileIsHeldUp(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		held, release := p.holdFiles()
		receipts, flushed := make(chan string, 10), make(chan error, 1)
		p.cfg.OnSaved = func(s lanternpost.Saved) error { receipts <- fmt.Sprint(s.Message, s.File); return nil }
		talk := p.open()
		first := testkit.Must(talk.Queue(p.onDisk("caption", videoSize)))
		queue(talk, "before")
		go func() { flushed <- talk.Flush(testkit.Context(t)) }()
		<-held
		queue(p.open(), "meanwhile")
		last := testkit.Must(talk.Queue(p.onDisk("later", photoSize)))
		testkit.Eventually(t, "only the letters with files are left", func() bool {
			return len(receipts) == 4 && slices.EqualFunc(testkit.Must(talk.Outbox()), []string{first, last}, func(l lanternpost.QueuedLetter, id string) bool { return l.ID == id })
		})
		if len(flushed) > 0 {
			t.Fatalf("Flush has returned %v before its letter was whole", <-flushed)
		}
		release()
		testkit.Must(0, errors.Join(<-flushed, talk.Flush(testkit.Context(t))))
		close(receipts)
		var got []string
		for receipt := range receipts {
			got = append(got, receipt)
		}
		if want := "1 0,2 0,3 0,4 0,0 1,0 2"; strings.Join(got, ",") != want || len(p.held()) != 6 || p.copies() != nil {
			t.Errorf("the receipts are %q, want %s", got, want)
		}
	})
}

func TestATextPassesAFileThatIsRefusedAndAFileIsNotHeldUpByALaterText(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.quota = 3 * photoSize
	p.restoreFrom(p.dir)
	talk := p.open()
	for _, step := range []struct {
		letters []lanternpost.Letter
		failed  int
		want    string
	}{
		{[]lanternpost.Letter{p.onDisk("", videoSize), letter("", "text")}, 0, "text"},
		{[]lanternpost.Letter{p.onDisk("", photoSize), letter("", string(padded("long", 4*photoSize)))}, 1, fmt.Sprint("text ", photoSize)},
	} {
		ids := []string{testkit.Must(talk.Queue(step.letters[0])), testkit.Must(talk.Queue(step.letters[1]))}
		err := talk.Flush(testkit.Context(t))
		if left := testkit.Must(talk.Outbox()); !errors.Is(err, lanternpost.ErrQuota) || len(left) != 1 || left[0].ID != ids[step.failed] || strings.Join(p.names(), " ") != step.want {
			t.Fatalf("%v, with %d letters left, and the inbox has %.20q", err, len(left), p.names())
		}
		testkit.Must(talk.Cancel(t.Context(), ids[step.failed]))
	}
}

func TestATextIsHandedOverWhileAnEarlierFileIsHeldUp(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a := answer(p)
		a.postPadded("video", videoSize)
		a.postPadded("thumbnail", 10)
		a.postAsBob("before")
		held, release := a.holdFiles()
		var got []string
		err := a.open().Receive(testkit.Context(t), a.into, func(r lanternpost.Received) error {
			switch got = append(got, fmt.Sprint(wordsOf(r), r.Seen)); wordsOf(r) {
			case "before":
				<-held
				a.postAsBob("meanwhile")
			case "meanwhile":
				release()
			}
			return nil
		})
		if want := "beforefalse meanwhilefalse videofalse thumbnailfalse"; err != nil || strings.Join(got, " ") != want {
			t.Errorf("%v, after %q, want %s", err, got, want)
		}
		a.expectTaken(true, true, true, true)
	})
}

func TestATextDoesNotWaitForAnotherCallsDownloadOrAnOwedFile(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	a.postPadded("owed", photoSize)
	id := a.receive(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell})[0].ID
	held, release := a.holdFiles()
	downloaded, talk := make(chan error), a.open()
	go func() { _, err := talk.Download(testkit.Context(t), a.into.Into, id); downloaded <- err }()
	<-held
	a.postPadded("small", 10)
	a.postText("text")
	var got []string
	err := talk.Receive(testkit.Context(t), a.into, func(r lanternpost.Received) error { got = append(got, wordsOf(r)); release(); return nil })
	if err = errors.Join(err, <-downloaded); err != nil || fmt.Sprint(got) != "[text small]" {
		t.Errorf("%v, after %q", err, got)
	}
}

// Each call stops behind the text, so the state has passed a file that the handler has not had.
func TestAFileThatATextHasPassedIsNeverMissed(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a := answer(p)
		pass := func(name string) {
			a.postPadded(name, photoSize)
			a.postAsBob("behind " + name)
			a.stopAt(a.into, 2)
			a.into.Into = t.TempDir()
		}
		expect := func(options lanternpost.ReceiveOptions, want string) {
			t.Helper()
			var got []string
			for _, r := range a.receive(options) {
				got = append(got, fmt.Sprintf("%s file:%t seen:%t withdrawn:%t", wordsOf(r), r.File != nil, r.Seen, r.Withdrawn))
			}
			if strings.Join(got, ";") != want {
				t.Fatalf("it was given %q, want %s", got, want)
			}
		}
		pass("listed")
		expect(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, " file:true seen:false withdrawn:false")
		expect(a.into, "listed file:true seen:true withdrawn:false")
		pass("withdrawn")
		restore := a.snapshot()
		a.withdraw(3)
		expect(a.into, " file:false seen:false withdrawn:true")
		expect(a.into, "")
		restore()
		expect(a.into, "withdrawn file:true seen:false withdrawn:false")
		expect(a.into, "")
		a.expectTaken(true, true, true, true)
	})
}

func TestDownloadFetchesOnlyTheChosenFiles(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a, ctx := answer(p), testkit.Context(t)
		for _, name := range []string{"a", "b", "c"} {
			a.postPadded(name, photoSize)
		}
		a.postAsBob("text")
		talk, early := a.open(), make(chan []lanternpost.Received, 1)
		var given []lanternpost.Received
		testkit.Must(0, talk.Receive(ctx, lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, func(r lanternpost.Received) error {
			if given = append(given, r); len(given) == 2 {
				go func() { early <- testkit.Must(talk.Download(ctx, a.into.Into, r.ID)) }()
			}
			return nil
		}))
		if got := (<-early)[0]; wordsOf(got) != "b" || got.ID != given[1].ID || got.File.Name != "b" || len(testkit.Must(os.ReadDir(a.into.Into))) != 1 {
			t.Errorf("it has saved %+v", got)
		}
		a.expectTaken(false, true, false, true)

		a.postAsBob("unread")
		a.withdraw(2)
		a.withdraw(1)
		got, err := talk.Download(ctx, a.into.Into, given[2].Code(), given[1].ID, given[0].ID, given[3].ID, "unknown")
		var words []string
		for _, r := range got {
			words = append(words, wordsOf(r))
		}
		if !errors.Is(err, lanternpost.ErrRemoved) || strings.Count(err.Error(), "not saved") != 3 || strings.Join(words, ",") != "c,b,,," {
			t.Errorf("%v, with %q", err, words)
		}
		a.expectNew("unread")
	})
}

func TestPhotosInManyLettersShareTheirConnections(t *testing.T) {
	t.Parallel()
	const photos, mostConnections = 20, 10
	p := newPost(t)
	var connections atomic.Int32
	p.cfg.Inbox = p.Key() + "@" + testkit.Serve(t, func(source *net.TCPConn) {
		connections.Add(1)
		if in, err := net.Dial("tcp", p.place); err == nil {
			go func() { _, _ = io.Copy(source, in); source.Close() }()
			_, _ = io.Copy(in, source)
			in.Close()
		}
	})
	a := answer(p)
	talk, want := a.open(), []string{"hello"}
	for i := range photos {
		testkit.Must(talk.Queue(p.onDisk(fmt.Sprint(i), photoSize+i)))
		want = append(slices.Insert(want, i+1, fmt.Sprint(i)), fmt.Sprint(photoSize+i))
	}
	if p.flushAndExpect(talk, strings.Join(want, " ")); connections.Load() > mostConnections {
		t.Errorf("%d letters have taken %d connections", photos, connections.Load())
	}

	for i := range photos {
		a.postText(fmt.Sprint(i))
		a.postPadded(fmt.Sprint(photoSize+i), photoSize)
	}
	var moving sync.Map
	count := atomic.Int32{}
	ctx, allMove := context.WithCancel(testkit.Context(t))
	a.cfg.OnProgress = func(file lanternpost.Progress) { // none goes on before all have begun
		if _, known := moving.LoadOrStore(file.Name, true); !known && count.Add(1) == photos {
			allMove()
		}
		<-ctx.Done()
	}
	if a.expectNew(want[1:]...); !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the photos have not travelled together")
	}
	allMove()
}

func TestDownloadFindsAFileThatWasPostedAgainAfterARestore(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a, ctx := answer(p), testkit.Context(t)
		restore := a.snapshot()
		a.postPadded("photo", photoSize)
		id := a.receive(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell})[0].ID
		restore()
		if _, err := a.open().Download(ctx, a.into.Into, id); !errors.Is(err, lanternpost.ErrRemoved) {
			t.Errorf("while the inbox lacks the file, it gives %v", err)
		}
		a.postAsBob("unread")
		a.postPadded("photo", photoSize)
		a.postPadded("other", 10)
		if got, err := a.open().Download(ctx, a.into.Into, id); err != nil || wordsOf(got[0]) != "photo" || got[0].ID != id {
			t.Errorf("%v, with %+v", err, got)
		}
		a.expectTaken(false, true, false)
		a.expectNew("unread", "other")
		a.expectTaken(true, true, true)
	})
}

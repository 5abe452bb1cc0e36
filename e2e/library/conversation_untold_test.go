package library_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
	"lanternpost/internal/testkit"
	"lanternpost/lab/resume"
)

func TestALossThatComesBehindAFilesAnnouncementIsTold(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	var restored atomic.Bool
	halfway, cut := make(chan struct{}, 16), make(chan struct{})
	p.cfg.Inbox = p.Key() + "@" + testkit.Serve(t, func(source *net.TCPConn) {
		in, err := net.Dial("tcp", p.place)
		if err != nil {
			return
		}
		defer in.Close()
		go func() { _, _ = io.Copy(in, source); in.Close() }()
		if restored.Load() {
			_, _ = io.Copy(source, in)
		} else if _, err := io.CopyN(source, in, 100_000); err == nil {
			halfway <- struct{}{}
			<-cut
		}
	})
	a := answer(p)
	restore := a.snapshot()
	testkit.Must(0, a.open().Send(testkit.Context(t), letter("", "the tip"), nil))
	a.postFiles("form")
	testkit.Must(a.Reply(t.Context(), a.id(), []byte(strings.Repeat("long ", 30_000)), ""))
	talk, ended := a.open(), make(chan error, 1)
	go func() {
		ended <- talk.Receive(testkit.Context(t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell}, func(lanternpost.Received) error { return nil })
	}()
	select {
	case <-halfway:
	case err := <-ended:
		t.Fatal(err)
	}
	restore()
	restored.Store(true)
	close(cut)
	if err := <-ended; err != nil || len(a.losses) != 1 || a.losses[0].Messages.Count() != 1 {
		t.Errorf("%v, after the losses %v", err, a.losses)
	}
}

func TestAConversationTakesNoDownloadFromAnotherStreamOfItsClient(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	testkit.Must(0, testkit.Must(p.stream.Send(ctx, []byte("first"))).Wait(ctx))
	old := resume.State(p.stream)
	p.cfg.From = storedState(p.stream)
	a := answer(p)
	a.postFiles("form")
	restore := a.snapshot()
	other := testkit.Must(resume.Stream(p.client, old))
	defer other.Close()
	testkit.Must(0, other.DownloadFile(ctx, *testkit.Must(other.Receive(ctx)).File, filepath.Join(t.TempDir(), "form"), nil))
	if err := testkit.Must(other.Send(ctx, []byte("which ends it"))).Wait(ctx); !errors.Is(err, lanternpost.ErrForked) {
		t.Fatal(err)
	}
	a.stopAt(lanternpost.ReceiveOptions{}, 1)
	restore()
	a.expectNew("form")
}

func TestAFileThatHadNoReceiptHasItsOwnNumberInALoss(t *testing.T) {
	t.Parallel()
	a, ctx := answer(newPost(t)), testkit.Context(t)
	testkit.Must(0, a.open().Send(ctx, enclose(t, "", "kept"), nil))
	restore := a.snapshot()
	file := testkit.Must(conversation.Open(a.cfg.Path, nil))
	killed := testkit.Must(resume.Stream(a.client, file.State))
	testkit.Must(0, errors.Join(errOf(killed.Attach(ctx, lanternpost.Attachment{Name: "untold", Content: strings.NewReader("x"), Size: 1})), killed.Close()))
	testkit.Must(0, file.Try(func(c *conversation.Conversation) error { // as a send does that finds another's upload finished
		return c.Advance(c.State, testkit.Must(message.ParseState(resume.State(killed).Text())))
	}))
	testkit.Must(0, a.open().Send(ctx, enclose(t, "", "lost"), nil))
	restore()
	if a.expectNew(); len(a.losses) != 1 || fmt.Sprint(a.losses[0].Files) != "[[2 3]]" {
		t.Errorf("the losses are %v", a.losses)
	}
}

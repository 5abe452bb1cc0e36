package library_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/directory/network"
	"lanternpost/internal/invitation"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

var (
	alice, bob = testkit.Must(seal.NewKey("alice")), testkit.Must(seal.NewKey("bob"))
	errStopped = errors.New("stopped")
)

func invitationTo(address string, reporters ...*seal.Key) *lanternpost.Invitation {
	v := invitation.Invitation{Inbox: address, Authorities: []network.Authority{{Key: address[:64], Address: "127.0.0.1:1"}}}
	for _, key := range reporters {
		v.Reporters = append(v.Reporters, key.Card())
	}
	text, _, err := v.Encode()
	return testkit.Must(lanternpost.ParseInvitation(testkit.Must(text, err)))
}

func newSealedPost(t *testing.T) *post {
	p := newPost(t)
	p.cfg.Invitation = invitationTo(p.cfg.Inbox, alice, bob)
	return p
}

func (p *post) threadOf(key *seal.Key) *reporter.Thread {
	const token = "0123456789abcdef"
	server := httptest.NewServer(p.Handler(token))
	p.t.Cleanup(server.Close)
	return reporter.NewThread(inbox.NewRemote(server.URL, token), key, p.id())
}

// expectTips compares a reporter's texts, and files' names and sizes.
func (p *post) expectTips(key *seal.Key, want ...string) {
	p.t.Helper()
	var tips []string
	thread := p.threadOf(key)
	for _, m := range p.held() {
		switch tip, err := thread.Open(p.t.Context(), m); {
		case errors.Is(err, seal.ErrForOthers) || tip.Repeat:
		case err != nil:
			tips = append(tips, err.Error())
		case tip.File != nil:
			saved := testkit.Must(os.Stat(testkit.Must(thread.Save(p.t.Context(), m.Ref, p.t.TempDir()))))
			if tip.File.Size != saved.Size() {
				p.t.Errorf("a file of %d bytes is shown with %d", saved.Size(), tip.File.Size)
			}
			tips = append(tips, fmt.Sprint(tip.File.Name, " ", saved.Size()))
		default:
			tips = append(tips, string(tip.Text))
		}
	}
	if !slices.Equal(tips, want) {
		p.t.Fatalf("%s has %q, want %q", key.Card().Name, tips, want)
	}
}

func (p *post) expectReplies(options lanternpost.ReceiveOptions, want ...string) {
	p.t.Helper()
	var got []string
	options.Has = lanternpost.CannotTell
	err := p.open().Receive(testkit.Context(p.t), options, func(r lanternpost.Received) error {
		text := r.From + ": " + string(r.Body)
		if r.Path != "" {
			text += r.File.Name + " " + string(testkit.Must(os.ReadFile(r.Path)))
		} else if r.Rejected != nil {
			text += r.Rejected.Error()
		} else if r.Unopened {
			text += "unopened" + r.File.Name
		}
		got = append(got, text)
		return nil
	})
	if err != nil || !slices.Equal(got, want) {
		p.t.Fatalf("%v, after %q, want %q", err, got, want)
	}
}

func TestOnlyItsReportersOpenASealedLetter(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	private := letter("", "secret text", "secret name", "secret name", "0")
	private.For = "Alice"
	testkit.Must(p.open().Queue(private))
	p.cfg.Invitation = nil
	talk := p.open()
	queue(talk, "secret for all", "secret for all")
	if private.For = "carol"; !errors.Is(errorOf(talk.Queue(private)), lanternpost.ErrNoReporter) {
		t.Error("a letter for a stranger was queued")
	}
	if first := testkit.Must(talk.Outbox())[0]; string(first.Text) != "secret text" || first.Files[0] != (lanternpost.File{Name: "secret name", Size: 10}) {
		t.Errorf("the outbox has %+v", first)
	}
	p.flushInVain(talk)
	p.expectNoTrace("secret ")
	if testkit.Must(0, talk.Flush(testkit.Context(t))); strings.Contains(strings.Join(p.names(), ""), "secret") {
		t.Error("the inbox can read a text or a name")
	}
	p.expectTips(alice, "secret text", "secret name 10", "secret name 10", "0 0", "secret for all", "secret for all")
	p.expectTips(bob, "secret for all", "secret for all")
}

func TestAConversationKeepsItsReporters(t *testing.T) {
	t.Parallel()
	p, plain := newSealedPost(t), newPost(t)
	p.open()
	if err := plain.open().Send(t.Context(), lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("secret"), For: "alice"}, nil); !errors.Is(err, lanternpost.ErrNoReporter) {
		t.Errorf("without keys, a letter for a reporter gave %v", err)
	}
	reopen := func(p *post, reporters ...*seal.Key) error {
		p.cfg.Invitation = invitationTo(p.cfg.Inbox, reporters...)
		return errorOf(p.client.OpenConversation(p.cfg))
	}
	if err := reopen(p, testkit.Must(seal.NewKey("alice")), bob); !errors.Is(err, lanternpost.ErrOtherReporters) || reopen(p, bob, alice) != nil {
		t.Errorf("a swapped key gave %v", err)
	}
	if p.cfg.NewReporters, plain.cfg.NewReporters = true, true; reopen(p) == nil || reopen(plain, alice) == nil {
		t.Error("sealing was turned off or on")
	}
	testkit.Must(0, errors.Join(reopen(p, bob), p.open().Send(t.Context(), letter("", "later"), nil)))
	p.expectTips(alice)
	p.expectTips(bob, "later")
}

func (p *post) letterWithFile(key string, size int) lanternpost.Letter {
	path := filepath.Join(p.t.TempDir(), "minutes")
	testkit.Must(0, os.WriteFile(path, bytes.Repeat([]byte("minutes "), size/8), 0o600))
	return lanternpost.Letter{Key: cmp.Or(key, testkit.NewKey()), Text: []byte("the minutes"), Files: []lanternpost.Enclosure{{Path: path}}}
}

func TestAnInterruptedSealedSendGoesOnAndArrivesOnce(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	tip := p.letterWithFile("", 32<<20)
	first, interrupt := context.WithCancel(testkit.Context(t))
	defer interrupt()
	p.cfg.OnProgress = func(progress lanternpost.Progress) {
		if progress.Done > 0 {
			interrupt()
		}
	}
	p.cfg.OnNotice = func(notice string) {
		if strings.Contains(notice, "Sending all of it") {
			t.Error(notice)
		}
	}
	if p.open().Send(first, tip, func() error { return errStopped }) == nil || len(p.copies()) != 1 {
		t.Fatalf("it has left %q", p.copies())
	}
	p.expectNoTrace("minutes")
	p.expectNoTrace(string(p.held()[0].Body[100:]))
	if err := p.open().Send(testkit.Context(t), tip, func() error { return errStopped }); !errors.Is(err, errStopped) {
		t.Fatal(err)
	}
	testkit.Must(0, errors.Join(p.open().Send(t.Context(), letter("", "between"), nil), p.open().Send(t.Context(), tip, nil)))
	if p.expectTips(alice, "the minutes", "minutes 33554432", "between"); len(p.held()) != 3 || p.copies() != nil {
		t.Errorf("the inbox holds %d, and %q are left", len(p.held()), p.copies())
	}
}

func TestSealedRepeatsAreShownOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	p, ctx, backup, losses := newSealedPost(t), testkit.Context(t), t.TempDir(), 0
	p.cfg.OnLoss = func(*lanternpost.Loss) error { losses++; return nil }
	tip := p.letterWithFile("key", 80)
	testkit.Must(0, errors.Join(p.open().Send(ctx, tip, nil), p.open().Send(ctx, tip, nil), p.threadOf(bob).Reply(ctx, "1", []byte("kept"))))
	p.copyTo(backup)
	testkit.Must(0, errors.Join(p.open().Send(ctx, letter("", "lost"), nil), p.threadOf(bob).Reply(ctx, "2", []byte("lost"))))
	p.expectReplies(lanternpost.ReceiveOptions{}, "bob: kept", "bob: lost")

	testkit.Must(0, p.Close())
	p.start(backup)
	talk, thread := p.open(), p.threadOf(bob)
	testkit.Must(0, errors.Join(errorOf(talk.Queue(tip)), talk.Flush(ctx), talk.Send(ctx, p.letterWithFile("key", 88), nil)))
	if p.expectTips(alice, "the minutes", "minutes 80", "minutes 88"); losses != 1 {
		t.Errorf("%d losses were told", losses)
	}
	testkit.Must(0, errors.Join(thread.Reply(ctx, "1", []byte("kept")), thread.Reply(ctx, "2", []byte("lost")), thread.Reply(ctx, "2", []byte("new"))))
	p.expectReplies(lanternpost.ReceiveOptions{}, "bob: new")
	p.expectReplies(lanternpost.ReceiveOptions{All: true}, "bob: kept", "bob: lost", "bob: new")
}

func TestTheOperatorCannotAnswerAsAReporter(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	testkit.Must(0, p.open().Send(ctx, letter("", "hello"), nil))
	thread, id, into := p.threadOf(alice), p.id(), t.TempDir()
	for range 2 {
		testkit.Must(0, errors.Join(thread.Reply(ctx, "key", []byte("yes")), thread.ReplyFile(ctx, "key", "../form", strings.NewReader("fill in"))))
	}
	genuine := testkit.Must(p.Replies(ctx, id, 0, 0))
	for _, body := range [][]byte{[]byte("meet me"), genuine[0].Body, genuine[0].Body[:len(genuine[0].Body)-1]} {
		testkit.Must(p.Reply(ctx, id, body, ""))
	}
	testkit.Must(p.Post(ctx, inbox.Outgoing{Stream: id, File: &inbox.StoredFile{Name: seal.FileName, Stream: id, Ref: genuine[1].Ref}}))
	for _, name := range []string{"from alice.exe", seal.FileName} {
		testkit.Must(p.ReplyFile(ctx, id, inbox.Attachment{Name: name, Size: 1}, strings.NewReader("x"), ""))
	}
	unsealed, forged := ": "+seal.ErrUnsealed.Error(), ": "+seal.ErrForged.Error()
	p.expectReplies(lanternpost.ReceiveOptions{}, "alice: yes", ": unopened", unsealed, forged, ": unopened", ": unopened", ": unopened")
	all := lanternpost.ReceiveOptions{All: true, Into: into}
	p.expectReplies(all, "alice: yes", "alice: ../form fill in", unsealed, forged, ": it is a copy of an earlier reply", unsealed, unsealed)
	p.expectReplies(all, "alice: yes", "alice: ../form fill in", unsealed, forged, unsealed, unsealed)
	if saved := testkit.Must(os.ReadDir(into)); len(saved) != 1 {
		t.Errorf("the folder has %v", saved)
	}
}

func TestASealedFileOutlastsAFailedHandlerAndItsDeletion(t *testing.T) {
	t.Parallel()
	p, ctx, options := newSealedPost(t), testkit.Context(t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Into: t.TempDir()}
	testkit.Must(0, p.open().Send(ctx, letter("", "hello"), nil))
	testkit.Must(0, p.threadOf(alice).ReplyFile(ctx, "", "form", strings.NewReader("fill in")))
	if err := p.open().Receive(ctx, options, func(lanternpost.Received) error { return io.ErrShortWrite }); !errors.Is(err, io.ErrShortWrite) {
		t.Fatal(err)
	}
	testkit.Must(0, p.Withdraw(ctx, p.id(), testkit.Must(p.Replies(ctx, p.id(), 0, 0))[0].Ref))
	p.expectReplies(options, "alice: form fill in")
}

func errorOf[T any](_ T, err error) error { return err }

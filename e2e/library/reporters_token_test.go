package library_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// deskOf gives a reporter a token that may delete.
func (p *post) deskOf(key *seal.Key) (*inbox.Remote, *reporter.Thread) {
	server := httptest.NewServer(p.Handler(""))
	p.t.Cleanup(server.Close)
	remote := inbox.NewRemote(server.URL, testkit.Must(p.AddToken(p.t.Context(), key.Card().Name, true)))
	return remote, reporter.NewThread(remote, key, p.id())
}

func (p *post) expectForbidden(errs ...error) {
	p.t.Helper()
	for i, err := range errs {
		if !errors.Is(err, inbox.ErrForbidden) {
			p.t.Errorf("call %d gave %v", i+1, err)
		}
	}
}

func TestAReportersTokenChangesOnlyWhatIsSealedForItsReporter(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	talk, private := p.open(), p.onDisk(strings.Repeat("a long tip ", 10_000), 1)
	private.For = "alice"
	testkit.Must(0, talk.Send(ctx, private, nil))
	_, hers := p.deskOf(alice)
	bobs, his := p.deskOf(bob)
	testkit.Must(0, errors.Join(hers.Reply(ctx, "", []byte("thanks")), hers.ReplyFile(ctx, "", "terms", strings.NewReader("none"))))
	tips, replies := p.held(), testkit.Must(bobs.Replies(ctx, p.id(), 0, 0))
	_, textErr := bobs.Reply(ctx, p.id(), []byte("filler"), "filler")
	_, fileErr := bobs.ReplyFile(ctx, p.id(), inbox.Attachment{Size: 1}, strings.NewReader("x"), "file")
	p.expectForbidden(textErr, fileErr, bobs.DeleteStream(ctx, p.id()), bobs.DeleteAllButMessages(ctx, p.id()), his.DeleteAllButMessages(ctx), bobs.WithdrawByKey(ctx, p.id(), "any"),
		his.ForReply(ctx, 1).Withdraw(ctx, p.id(), replies[0].Ref), his.ForReply(ctx, 2).Withdraw(ctx, p.id(), replies[1].Ref))

	testkit.Must(0, talk.Send(ctx, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("for both")}, nil))
	own, others, err := his.Own(ctx)
	if len(own) != 1 || others != 2 {
		t.Fatalf("bob has %d tips beside %d others: %v", len(own), others, err)
	}
	proving := own[0].Remote
	p.expectForbidden(proving.Delete(ctx, tips[0].Ref), proving.Delete(ctx, tips[1].Ref), proving.DeleteStream(ctx, p.id()))
	testkit.Must(0, proving.Delete(ctx, own[0].Ref))

	own, _, _ = hers.Own(ctx)
	for _, tip := range own {
		testkit.Must(0, tip.Remote.Delete(ctx, tip.Ref))
	}
	later := reporter.NewThread(own[0].Remote.Proving(), alice, p.id()) // which finds no tip
	testkit.Must(0, later.DeleteAllButMessages(ctx))
	for _, reply := range replies {
		testkit.Must(0, later.ForReply(ctx, reply.Number).Withdraw(ctx, p.id(), reply.Ref))
	}
	for _, stream := range testkit.Must(bobs.Streams(ctx, inbox.StreamID{}, 0)) {
		if left := stream.Bytes + stream.ReplyBytes; left != 0 {
			t.Errorf("%d bytes are left", left)
		}
	}
}

func TestWhatCannotBeReadKeepsAReporterFromDeletingNothingElse(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	talk := p.open()
	testkit.Must(0, errors.Join(talk.Send(ctx, p.onDisk("", 1), nil), talk.Send(ctx, p.onDisk("a tip"), nil)))
	reply, api := testkit.Must(p.Post(ctx, inbox.Outgoing{Stream: p.id()})), p.Handler("")
	var filesOpen atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/replies") || strings.HasSuffix(r.URL.Path, "/attachment") && !filesOpen.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			api.ServeHTTP(w, r)
		}
	}))
	defer server.Close()
	thread := reporter.NewThread(inbox.NewRemote(server.URL, testkit.Must(p.AddToken(ctx, "alice", true))), alice, p.id())
	if own, _, unread := thread.Own(ctx); len(own) != 1 || unread == nil {
		t.Errorf("it would delete %d tips, and tells of %v", len(own), unread)
	}
	if err := thread.ForReply(ctx, reply.Number).Withdraw(ctx, p.id(), reply); !errors.Is(err, inbox.ErrShared) {
		t.Errorf("beside a tip that it has not opened, it got %v for the service's reply", err)
	}
	filesOpen.Store(true)
	if err := thread.ForReply(ctx, reply.Number).Withdraw(ctx, p.id(), reply); err != nil {
		t.Error(err)
	}
}

func TestAReportersTokenReadsNothingUnsealed(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	letter := p.onDisk("a tip", 1, 2)
	letter.Files[0].Name = seal.FileName
	testkit.Must(0, p.open().Send(ctx, letter, nil))
	testkit.Must(p.Reply(ctx, p.id(), []byte("thanks"), "key"))
	remote, _ := p.deskOf(bob)
	messages := testkit.Must(remote.ReadStream(ctx, p.id(), inbox.Ref{}, 0))
	for _, m := range messages[:3] {
		if !m.Withheld && m.Attachment == nil || len(m.Body) > 0 || m.Attachment != nil && m.Attachment.Name == "2" {
			t.Errorf("it reads %+v", m)
		} else if _, err := remote.OpenAttachment(ctx, m.Ref); m.Attachment != nil {
			p.expectForbidden(err)
		}
	}
	for _, reply := range append(testkit.Must(remote.Replies(ctx, p.id(), 0, 0)), testkit.Must(remote.KeyedReply(ctx, p.id(), "key"))) {
		if !reply.Withheld || len(reply.Body) > 0 {
			t.Errorf("it reads %+v", reply)
		}
	}
}

func TestAReportersReplyStaysListedBesideAColleaguesTip(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	talk := p.open()
	testkit.Must(0, talk.Send(ctx, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("first"), For: "alice"}, nil))
	remote, thread := p.deskOf(alice)
	testkit.Must(0, errors.Join(thread.Reply(ctx, "", []byte("thanks")), p.Delete(ctx, p.held()[0].Ref)))
	testkit.Must(0, talk.Send(ctx, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("second"), For: "bob"}, nil))
	desk := reporter.NewDesk(remote, alice)
	err := desk.Refresh(ctx)
	if listed, _ := desk.Sources(); len(listed) != 1 {
		t.Errorf("%d streams are listed: %v", len(listed), err)
	}
}

func TestOnlyWhoeverCanOpenEveryTipDeletesAColleaguesReplies(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	talk := p.open()
	testkit.Must(0, errors.Join(p.sendFor(talk, "", "for both"), p.sendFor(talk, "alice", "for her")))
	_, hers := p.deskOf(alice)
	bobs, his := p.deskOf(bob)
	for _, thread := range []*reporter.Thread{hers, his} {
		testkit.Must(0, errors.Join(thread.Reply(ctx, "", []byte("thanks")), thread.ReplyFile(ctx, "", "terms", strings.NewReader("none"))))
	}
	p.expectReplies(lanternpost.ReceiveOptions{Into: t.TempDir()}, "alice: thanks", "alice: terms none", "bob: thanks", "bob: terms none")
	testkit.Must(0, his.Reply(ctx, "", []byte("unread")))
	replies := testkit.Must(p.Replies(ctx, p.id(), 0, 0))
	expectDeleted := func(want ...bool) {
		t.Helper()
		for i, reply := range testkit.Must(p.Replies(ctx, p.id(), 0, 0)) {
			if reply.Withdrawn != want[i] {
				t.Errorf("reply %d is deleted: %t", reply.Number, reply.Withdrawn)
			}
		}
	}

	proving := his.ForReply(ctx, 1)
	for i, err := range []error{
		proving.Withdraw(ctx, p.id(), replies[0].Ref), his.ForReply(ctx, 2).Withdraw(ctx, p.id(), replies[1].Ref),
		proving.WithdrawByKey(ctx, p.id(), "any"), his.ForReply(ctx, 5).DeleteAllButMessages(ctx, p.id()),
	} {
		if !errors.Is(err, inbox.ErrShared) {
			t.Errorf("call %d gave %v", i+1, err)
		}
	}
	desk := reporter.NewDesk(bobs, bob)
	testkit.Must(0, desk.Delete(ctx, p.id(), desk.Thread(p.id()).History(ctx).Mark(), false))
	expectDeleted(false, false, true, true, false)

	testkit.Must(0, errors.Join(hers.ForReply(ctx, 5).Withdraw(ctx, p.id(), replies[4].Ref), hers.DeleteAllButMessages(ctx)))
	expectDeleted(true, true, true, true, true)
}

func TestTooManyTipsToProveAreStillDeletedWithTheirReplies(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	talk := p.open()
	for i := range inbox.MaxProvenTips + 1 {
		testkit.Must(talk.Queue(letter(fmt.Sprint(i), "junk")))
		if (inbox.MaxProvenTips-i)%64 == 0 { // each wait has its own limit, since all of this takes half a minute under the race detector
			testkit.Must(0, talk.Flush(testkit.Context(t)))
		}
	}
	ctx := testkit.Context(t)
	_, hers := p.deskOf(alice)
	bobs, _ := p.deskOf(bob)
	testkit.Must(0, hers.Reply(ctx, "", []byte("stop")))
	p.expectReplies(lanternpost.ReceiveOptions{}, "alice: stop")
	desk := reporter.NewDesk(bobs, bob)
	testkit.Must(0, desk.Delete(ctx, p.id(), desk.Thread(p.id()).History(ctx).Mark(), false))
	if len(p.held()) != 0 || !testkit.Must(p.Replies(ctx, p.id(), 0, 0))[0].Withdrawn {
		t.Error("a tip or the reply is left")
	}
}

func TestAReporterLearnsOfWhatNobodyHasRead(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	testkit.Must(0, p.sendFor(p.open(), "", "a tip"))
	remote, hers := p.deskOf(alice)
	testkit.Must(0, hers.Reply(ctx, "", []byte("thanks")))
	testkit.Must(p.Reply(ctx, p.id(), []byte("unsigned"), "key"))
	(&answered{post: p}).receive(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell})
	if replies := testkit.Must(remote.Replies(ctx, p.id(), 0, 0)); replies[0].Declined || !replies[1].Declined {
		t.Errorf("the replies are %+v", replies)
	}

	p.cfg.Path, p.cfg.Invitation, p.cfg.Inbox = p.cfg.Path+"2", nil, p.Key()+"@"+p.place
	testkit.Must(0, p.sendFor(p.open(), "", "without the invitation"))
	desk := reporter.NewDesk(remote, alice)
	if err := desk.Refresh(ctx); !slices.Equal(desk.Unsealed(), []inbox.StreamID{p.id()}) {
		t.Errorf("the unsealed streams are %v: %v", desk.Unsealed(), err)
	}
}

func TestAReportersTokenDeletesTheServicesReplyOnlyWhereItOpensEveryTip(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	talk := p.open()
	testkit.Must(0, errors.Join(p.sendFor(talk, "", "for both"), p.sendFor(talk, "alice", "for her")))
	reply := testkit.Must(p.Post(ctx, inbox.Outgoing{Stream: p.id(), Body: []byte("unsealed")}))
	_, hers := p.deskOf(alice)
	_, his := p.deskOf(bob)
	if err := his.ForReply(ctx, reply.Number).Withdraw(ctx, p.id(), reply); !errors.Is(err, inbox.ErrShared) {
		t.Errorf("got %v", err)
	}
	testkit.Must(0, hers.ForReply(ctx, reply.Number).Withdraw(ctx, p.id(), reply))
}

func TestAReportersTokenGetsNoFileThatItsSourceHasEncryptedItself(t *testing.T) {
	t.Parallel()
	sealed, p, ctx := newSealedPost(t), newPost(t), testkit.Context(t)
	testkit.Must(0, sealed.sendFor(sealed.open(), "", "any envelope"))
	talk := p.open()
	testkit.Must(talk.Queue(lanternpost.Letter{Key: testkit.NewKey(), Files: []lanternpost.Enclosure{
		{Name: "payments.xlsx.age", Content: strings.NewReader(string(sealed.held()[0].Body))},
	}}))
	testkit.Must(0, talk.Flush(ctx))
	remote, _ := p.deskOf(bob)
	_, err := remote.OpenAttachment(ctx, p.held()[0].Ref)
	p.expectForbidden(err)
}

package library_test

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/conversation"
	"lanternpost/internal/testkit"
)

func TestFlushDoesNotConfirmALetterThatAnotherCallCancels(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	ids := queue(p.open(), "cancelled", "kept")
	other := testkit.Must(conversation.Open(p.cfg.Path, nil))
	done := testkit.Must(other.TakeTurn(t.Context(), conversation.OutboxJob))
	p.cfg.OnNotice = func(string) { // that it is waiting for its turn
		testkit.Must(other.Cancel(ids[0]))
		done()
	}
	if err := p.open().Flush(testkit.Context(t)); !errors.Is(err, lanternpost.ErrLetterCancelled) {
		t.Errorf("Flush gave %v", err)
	}
	p.flushAndExpect(p.open(), "kept")
}

func TestALetterOfWhichAPartIsSavedIsNotCalledRefused(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	testkit.Must(0, p.Close())
	in, listener := testkit.Must(inbox.Open(t.Context(), inbox.Config{Dir: p.dir, Quota: 50_000})), testkit.Must(net.Listen("tcp", p.place))
	testkit.StartServing(listener, in.Serve)
	defer in.Close()
	talk, tip := p.open(), p.onDisk("tip", 100_000)
	testkit.Must(talk.Queue(tip))
	for _, err := range []error{talk.Send(testkit.Context(t), tip, nil), talk.Flush(testkit.Context(t))} {
		if !errors.Is(err, lanternpost.ErrQuota) || errors.Is(err, lanternpost.ErrRefused) {
			t.Error(err)
		}
	}
}

func TestASendStopsOnceItsConversationIsForgotten(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		p.cfg.OnProgress = func(lanternpost.Progress) { testkit.Must(0, lanternpost.EraseConversation(p.cfg.Path)) }
		if err := p.open().Send(testkit.Context(t), p.onDisk("", 20_000_000), nil); !errors.Is(err, lanternpost.ErrConversationGone) {
			t.Error(err)
		}
	})
}

func TestASendIsToldThatTheInboxHadItsText(t *testing.T) {
	t.Parallel()
	p, notices := newPost(t), ""
	testkit.Must(0, p.open().Send(testkit.Context(t), letter("k", "tip"), nil))
	p.cfg.OnNotice = func(notice string) { notices += notice }
	testkit.Must(0, p.open().Send(testkit.Context(t), letter("k", "tip"), nil))
	if p.flushAndExpect(p.open(), "tip"); !strings.Contains(notices, "not delivered again") {
		t.Errorf("it was told %q", notices)
	}
}

func TestAPassphraseThatNobodyCouldTypeIsRefused(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	talk := p.open()
	for _, passphrase := range []string{"  ", "two\nlines"} {
		p.cfg.Passphrase = func(bool) (string, error) { return passphrase, nil }
		if talk.SetPassphrase(passphrase) == nil || errorOf(p.client.OpenConversation(p.cfg)) == nil {
			t.Errorf("%q locks it", passphrase)
		}
	}
}

func TestTheOutboxKeepsALettersReporter(t *testing.T) {
	t.Parallel()
	talk := newSealedPost(t).open()
	testkit.Must(talk.Queue(lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("tip"), For: "Alice"}))
	queue(talk, "for all")
	if outbox := testkit.Must(talk.Outbox()); outbox[0].For != "alice" || outbox[1].For != "" {
		t.Errorf("the outbox has %+v", outbox)
	}
}

// The inbox archives all but a stream's last 1,024 files.
func TestASavedFileIsNotSentAgainBehindManyOthers(t *testing.T) {
	t.Parallel()
	p, ctx := newPost(t), testkit.Context(t)
	talk, sent, others := p.open(), p.onDisk("", 1), p.onDisk("", slices.Repeat([]int{3}, 520)...)
	testkit.Must(talk.Queue(p.onDisk("", 2)))
	p.cfg.OnSaved = func(lanternpost.Saved) error { return errCrash }
	if !errors.Is(p.open().Send(ctx, sent, nil), errCrash) || !errors.Is(p.open().Flush(ctx), errCrash) {
		t.Fatal("OnSaved did not end the calls")
	}
	for _, next := range []lanternpost.Letter{others, {Key: "again", Files: others.Files}, sent} {
		testkit.Must(0, talk.Send(testkit.Context(t), next, nil))
	}
	testkit.Must(0, talk.Flush(testkit.Context(t)))
	if own := slices.DeleteFunc(p.names(), func(name string) bool { return name == "3" }); strings.Join(own, " ") != "1 2" {
		t.Errorf("the inbox has %q", own)
	}
}

func TestASavedFileReachesANewReporterOnlyUnderANewKey(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.cfg.Invitation = invitationTo(p.cfg.Inbox, alice)
	talk, tip := p.open(), p.onDisk("", 1)
	if err := talk.Send(testkit.Context(t), tip, func() error { return errCrash }); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	p.dropAlice()
	p.cfg.Invitation = nil
	if testkit.Must(0, talk.Send(testkit.Context(t), tip, nil)); len(p.held()) != 1 {
		t.Errorf("the inbox has %d parts", len(p.held()))
	}
	tip.Key = "new"
	testkit.Must(0, talk.Send(testkit.Context(t), tip, nil))
	p.expectTips(bob, "1 1")
}

func TestAConversationThatHasMovedStillTakesItsInvitation(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	testkit.Must(0, errors.Join(p.open().Send(testkit.Context(t), letter("", "one"), nil), p.Close()))
	p.place = testkit.ServerAddress()
	p.start(p.dir)
	p.cfg.Inbox, p.cfg.Moved = p.Key()+"@"+p.place, true
	p.open()
	p.cfg.Inbox, p.cfg.Moved = "", false
	talk, err := p.client.OpenConversation(p.cfg)
	if err != nil {
		t.Fatal(err)
	}
	testkit.Must(0, talk.Send(testkit.Context(t), letter("", "two"), nil))
	p.expectTips(alice, "one", "two")
}

package lanternpost_test

import (
	"errors"
	"net"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/conversation"
	"lanternpost/internal/lab/testkit"
)

func TestFlushDoesNotConfirmALetterThatAnotherCallCancels(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	ids := queue(p.open(), "cancelled", "kept")
	other := testkit.Must(conversation.Open(p.cfg.Path, nil))
	done := testkit.Must(other.TakeTurn(t.Context(), "outbox"))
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
	go func() { _ = in.Serve(listener) }()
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

func TestASendIsToldThatTheSameIsStillRunning(t *testing.T) {
	t.Parallel()
	p, notices := newPost(t), ""
	first := p.open()
	p.cfg.OnNotice = func(notice string) { notices += notice }
	testkit.Must(0, first.Send(testkit.Context(t), letter("", "tip"), func() error {
		return p.open().Send(testkit.Context(t), letter("", "tip"), nil)
	}))
	if !strings.Contains(notices, "may arrive twice") {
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
	testkit.Must(talk.Queue(lanternpost.Letter{Text: []byte("tip"), For: "Alice"}))
	queue(talk, "for all")
	if outbox := testkit.Must(talk.Outbox()); outbox[0].For != "alice" || outbox[1].For != "" {
		t.Errorf("the outbox has %+v", outbox)
	}
}

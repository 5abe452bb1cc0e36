package library_test

import (
	"errors"
	"os"
	"testing"

	"lanternpost"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// sendAndDie has a letter saved, and leaves its send unfinished.
func (p *post) sendAndDie(tip lanternpost.Letter) {
	if err := p.open().Send(testkit.Context(p.t), tip, func() error { return errStopped }); !errors.Is(err, errStopped) {
		p.t.Fatal(err)
	}
}

func (p *post) takeReporters(reporters ...*seal.Key) {
	p.cfg.Invitation, p.cfg.NewReporters = invitationTo(p.cfg.Inbox, reporters...), true
}

func TestASendIsNewForNewReportersOnlyUnderANewKey(t *testing.T) {
	t.Parallel()
	const key = "key"
	p, carol := newSealedPost(t), testkit.Must(seal.NewKey("carol"))
	tip := p.letterWithFile(key, 80)
	tip.Files = append(tip.Files, p.letterWithFile(key, 400_000).Files...)
	p.sendAndDie(tip)
	p.takeReporters(alice, carol)
	testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil))
	p.expectTips(alice, "the minutes", "minutes 80", "minutes 400000")
	p.expectTips(carol)
	tip.Key = "another"
	testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil))
	p.expectTips(carol, "the minutes", "minutes 80", "minutes 400000")
}

func TestASendForAnotherReporterIsNewOnlyToThatReporter(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	tip := lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("hello"), For: "alice"}
	p.sendAndDie(tip)
	for _, tip.For = range []string{"", "alice"} {
		testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil))
	}
	p.expectTips(alice, "hello")
	p.expectTips(bob, "hello")
}

func TestNoQueuedLetterLeavesForAKeyThatWasGivenUp(t *testing.T) {
	t.Parallel()
	p, ctx, newAlice := newSealedPost(t), testkit.Context(t), testkit.Must(seal.NewKey("alice"))
	for _, name := range []string{"bob", "alice"} {
		testkit.Must(p.open().Queue(lanternpost.Letter{Key: name, Text: []byte(name), For: name}))
	}
	p.takeReporters(newAlice, bob)
	talk := p.open()
	if err := talk.Flush(ctx); !errors.Is(err, lanternpost.ErrUnreadable) {
		t.Fatalf("Flush gave %v", err)
	}
	held := testkit.Must(talk.Outbox())[0]
	if !errors.Is(held.Problem, lanternpost.ErrUnreadable) {
		t.Errorf("the outbox has %+v", held)
	}
	testkit.Must(talk.Queue(lanternpost.Letter{Key: "alice", Text: held.Text, For: "alice"}))
	testkit.Must(0, errors.Join(errorOf(talk.Cancel(ctx, held.ID)), talk.Flush(ctx)))
	p.expectTips(alice)
	p.expectTips(newAlice, "alice")
	p.expectTips(bob, "bob")
}

func TestNamesakesAreShownOnceWhetherSentOrQueued(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	talk, tip := p.open(), p.letterWithFile("key", 8)
	tip.Files = append(tip.Files, p.letterWithFile("", 16).Files[0], p.letterWithFile("", 8).Files[0])
	testkit.Must(0, errors.Join(talk.Send(ctx, tip, nil), errorOf(talk.Queue(tip)), talk.Flush(ctx)))
	p.expectTips(alice, "the minutes", "minutes 8", "minutes 16", "minutes 8")
}

func TestNoEnvelopeOutlastsItsSend(t *testing.T) {
	t.Parallel()
	p := newSealedPost(t)
	tip := p.letterWithFile("key", 80)
	p.cfg.OnSaved = func(lanternpost.Saved) error { return errStopped }
	if err := p.open().Send(testkit.Context(t), tip, nil); !errors.Is(err, errStopped) || p.copies() == nil {
		t.Fatalf("%v, with %q", err, p.copies())
	}
	p.cfg.OnSaved = nil
	testkit.Must(0, os.WriteFile(tip.Files[0].Path, []byte("changed"), 0o600))
	if testkit.Must(0, p.open().Send(testkit.Context(t), tip, nil)); p.copies() != nil {
		t.Errorf("a finished send has left %q", p.copies())
	}
}

// The second of two twins has the tag that the fifth release gave any second file of one name.
func TestAReporterKnowsANamesakeByItsTagOfTheFifthRelease(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	file := func(size int) lanternpost.Enclosure { return p.letterWithFile("", size).Files[0] }
	testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Key: "key", For: "alice", Files: []lanternpost.Enclosure{file(16), file(16)}}, nil))
	testkit.Must(0, p.Delete(ctx, p.held()[0].Ref))
	testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Key: "key", Files: []lanternpost.Enclosure{file(8), file(16)}}, nil))
	p.expectTips(alice, "minutes 16", "minutes 8")
}

package library_test

import (
	"errors"
	"strings"
	"testing"

	"lanternpost"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func TestARepeatedReplyTellsWhatBecameOfTheFirstOnceItsStreamIsCleared(t *testing.T) {
	t.Parallel()
	p, ctx := newSealedPost(t), testkit.Context(t)
	tip := func() {
		testkit.Must(0, p.open().Send(ctx, lanternpost.Letter{Key: testkit.NewKey(), Text: []byte("a tip")}, nil))
	}
	received := func() error {
		return errors.Join(p.threadOf(alice).Reply(ctx, "text", []byte("thanks")), p.threadOf(alice).ReplyFile(ctx, "file", "form", strings.NewReader("blank")))
	}
	withdrawn := func() error { return p.threadOf(alice).Reply(ctx, "withdrawn", []byte("come")) }
	tip()
	testkit.Must(0, received())
	p.expectReplies(lanternpost.ReceiveOptions{Into: t.TempDir()}, "alice: thanks", "alice: form blank")
	testkit.Must(0, withdrawn())
	testkit.Must(0, errors.Join(p.Withdraw(ctx, p.id(), testkit.Must(p.Replies(ctx, p.id(), 2, 1))[0].Ref), p.DeleteStream(ctx, p.id())))
	for _, tips := range []string{"no tip", "a new tip"} {
		if err := received(); err != nil {
			t.Errorf("with %s, the replies that the source has gave %v", tips, err)
		}
		if err := withdrawn(); !errors.Is(err, reporter.ErrDeleted) {
			t.Errorf("with %s, the one that it never had gave %v", tips, err)
		}
		tip()
	}
	if replies := testkit.Must(p.Replies(ctx, p.id(), 0, 0)); len(replies) != 3 {
		t.Errorf("there are %d replies", len(replies))
	}
}

package library_test

import (
	"errors"
	"os"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestAReplyThatHasSettlesCountsOnlyOnceItIsCommitted(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	a.postText("reply")
	options := lanternpost.ReceiveOptions{Has: func(string) (bool, error) { return true, nil }, Commit: func() error { return errCrash }}
	for range 2 { // the second finds what the first has written
		if err := a.open().Receive(testkit.Context(t), options, func(lanternpost.Received) error { return nil }); !errors.Is(err, errCrash) {
			t.Errorf("it ended with %v", err)
		}
	}
	a.expectTaken(false)
}

func TestDownloadSavesTheFileOfAReplyThatIsInDoubt(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a, ctx := answer(p), testkit.Context(t)
		a.postPadded("a", photoSize)
		a.postPadded("b", photoSize)
		a.postPadded("c", photoSize)
		old := testkit.Must(os.ReadFile(a.cfg.Path))
		var given []lanternpost.Received
		options := lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Commit: func() error { return errCrash }}
		for len(given) < 3 { // a batch may have fewer
			given = nil
			if err := a.open().Receive(ctx, options, func(r lanternpost.Received) error { given = append(given, r); return nil }); !errors.Is(err, errCrash) {
				t.Fatal(err)
			}
		}
		got, err := a.open().Download(ctx, a.into.Into, given[1].ID, given[0].Code())
		if err != nil || wordsOf(got[0]) != "b" || wordsOf(got[1]) != "a" {
			t.Fatalf("%v, with %+v", err, got)
		}
		a.expectTaken(true, true, false)
		testkit.Must(0, os.WriteFile(a.cfg.Path, old, 0o600))
		if _, err := a.open().Download(ctx, a.into.Into, given[2].ID); err == nil || errors.Is(err, lanternpost.ErrRemoved) {
			t.Errorf("a copy that has not had the reply gave %v", err)
		}
	})
}

package library_test

import (
	"fmt"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func (a *answered) postAsBob(text string) {
	if a.cfg.Invitation == nil {
		a.postText(text)
	} else {
		testkit.Must(0, a.threadOf(bob).Reply(a.t.Context(), text, []byte(text)))
	}
}

// expectGiven compares each reply's text and Seen.
func (a *answered) expectGiven(all bool, want string) {
	a.t.Helper()
	got := ""
	err := a.open().Receive(testkit.Context(a.t), lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, All: all}, func(r lanternpost.Received) error {
		got += fmt.Sprintf("%s %t;", r.Body, r.Seen)
		return nil
	})
	if err != nil || got != want {
		a.t.Fatalf("%v, after %q, want %q", err, got, want)
	}
}

func TestAReplyThatWasWithheldIsNewOnceItOpens(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"among all": false, "after a restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := answer(newSealedPost(t))
			a.postAsBob("sure?")
			restore := a.snapshot()
			a.takeReporters(alice)
			a.expectGiven(false, " false;")
			if a.takeReporters(alice, bob); restored {
				restore()
			}
			a.expectGiven(!restored, "sure? false;")
			a.expectTaken(true)
			a.expectGiven(true, "sure? true;")
		})
	}
}

func TestAReplyThatWasCalledDeletedIsNewOnceWhenItComesBack(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a := answer(p)
		a.postAsBob("text")
		restore := a.snapshot()
		testkit.Must(0, a.Withdraw(t.Context(), a.id(), testkit.Must(a.Replies(t.Context(), a.id(), 0, 0))[0].Ref))
		a.expectGiven(false, " false;")
		restore()
		a.expectGiven(true, "text false;")
		a.expectGiven(true, "text true;")
	})
}

func TestAllGivesAReplyThatWasPostedAgainAfterARestore(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a := answer(p)
		first, second := a.snapshot(), a.snapshot()
		a.postAsBob("text")
		a.expectGiven(false, "text false;")
		first()
		a.postAsBob("text")
		a.expectGiven(true, "text true;")
		second()
		a.expectGiven(true, "") // so that the loss is passed first
		a.postAsBob("text")
		a.expectGiven(true, "text true;")
	})
}

func TestAllGivesWhatWasPostedAgainBehindANewReply(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	post := func() { a.postText("sign"); a.postFiles("form") }
	restore := a.snapshot()
	post()
	a.expectGiven(false, "sign false; false;")
	restore()
	a.expectGiven(false, "")
	a.postText("sorry")
	post()
	a.into.All = true
	a.expectReplies(a.into, ": sorry", ": sign", ": form form")
	a.expectTaken(true, true, true)
	a.expectGiven(false, "")
}

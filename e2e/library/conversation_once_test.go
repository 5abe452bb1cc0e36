package library_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/testkit"
)

// dieInHandler leaves the conversation's file as a kill in the handler does, and returns that reply's ID.
func (a *answered) dieInHandler() (id string) {
	var atTheKill []byte
	err := a.open().Receive(testkit.Context(a.t), a.into, func(r lanternpost.Received) error {
		id, atTheKill = r.ID, testkit.Must(os.ReadFile(a.cfg.Path))
		return errStopped
	})
	if !errors.Is(err, errStopped) {
		a.t.Fatal(err)
	}
	testkit.Must(0, os.WriteFile(a.cfg.Path, atTheKill, 0o600))
	return id
}

func (a *answered) postFileAsBob(name string) {
	if a.cfg.Invitation == nil {
		a.postFiles(name)
	} else {
		testkit.Must(0, a.threadOf(bob).ReplyFile(a.t.Context(), name, name, strings.NewReader(name)))
	}
}

func (a *answered) withdraw(place int) {
	testkit.Must(0, a.Withdraw(a.t.Context(), a.id(), testkit.Must(a.Replies(a.t.Context(), a.id(), 0, 0))[place-1].Ref))
}

// expectSaved compares the names and contents of the files that come again, as Seen.
func (a *answered) expectSaved(want ...string) {
	a.t.Helper()
	var got []string
	for _, r := range a.receive(a.into) {
		if content, _ := os.ReadFile(r.Path); !r.Seen || r.Path == "" || r.File.Name != string(content) {
			a.t.Fatalf("it was given %+v", r)
		}
		got = append(got, r.File.Name)
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		a.t.Fatalf("it has saved %q, want %q", got, want)
	}
}

func TestHasSettlesAReplyThatAKillHasLeftInDoubt(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a, taken := answer(p), []bool{}
		for _, post := range []func(string){a.postAsBob, a.postFileAsBob} {
			for _, c := range []struct {
				has  bool
				err  error
				want string // after its text
			}{{true, nil, "none"}, {false, nil, ""}, {false, lanternpost.ErrCannotTell, "?"}} {
				text := fmt.Sprint("reply", len(taken))
				post(text)
				id, asked := a.dieInHandler(), ""
				a.into.Has = func(id string) (bool, error) { asked += id; return c.has, c.err }
				if c.has {
					a.expectNew()
				} else {
					a.expectNew(text + c.want)
				}
				if a.expectNew(); asked != id {
					t.Errorf("Has was asked about %q, want %s", asked, id)
				}
				taken = append(taken, true)
				a.expectTaken(taken...)
			}
		}
	})
}

func TestADoubtOutlastsAFailureAndARestore(t *testing.T) {
	sealedAndNot(t, func(t *testing.T, p *post) {
		a := answer(p)
		restore := a.snapshot()
		a.postAsBob("first")
		a.dieInHandler()
		failing := lanternpost.ReceiveOptions{Has: func(string) (bool, error) { return false, errCrash }}
		if err := a.open().Receive(testkit.Context(t), failing, nil); !errors.Is(err, errCrash) {
			t.Fatal(err)
		}
		a.stopAt(a.into, 1)
		restore()
		a.postAsBob("other")
		a.postAsBob("first")
		a.expectNew("other", "first?")
	})
}

func TestOnlyAFailedCommitLeavesADoubt(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	a.postText("refused")
	a.stopAt(a.into, 1)
	a.expectNew("refused")
	a.postText("uncommitted")
	a.stopAt(lanternpost.ReceiveOptions{Commit: func() error { return errStopped }}, 0)
	a.expectNew("uncommitted?")
}

func TestReceiveNamesTheStepForAnAppWithoutHas(t *testing.T) {
	t.Parallel()
	if err := newPost(t).open().Receive(t.Context(), lanternpost.ReceiveOptions{}, nil); err == nil || !strings.Contains(err.Error(), "under its ID") {
		t.Error(err)
	}
}

func TestOneCallAtATimeHandsOverAReply(t *testing.T) {
	t.Parallel()
	a, ctx := answer(newPost(t)), testkit.Context(t)
	a.postText("thanks")
	waits, ended := make(chan string, 1), make(chan error, 1)
	a.cfg.OnNotice = func(notice string) { waits <- notice }
	patient, twice := a.open(), func(lanternpost.Received) error { return errors.New("both calls have the reply") }
	a.cfg.OnNotice = nil
	testkit.Must(0, a.open().Receive(ctx, a.into, func(lanternpost.Received) error {
		go func() { ended <- patient.Receive(ctx, a.into, twice) }()
		select {
		case notice := <-waits:
			if !strings.Contains(notice, "Waiting for another command") {
				t.Error(notice)
			}
		case err := <-ended:
			t.Fatalf("the other call has not waited: %v", err)
		}
		a.cfg.Timeout = 500 * time.Millisecond
		testkit.Eventually(t, "a call with a timeout has reached the reply", func() bool {
			return errors.Is(a.open().Receive(ctx, a.into, twice), lanternpost.ErrConversationBusy)
		})
		return nil
	}))
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestAWaitForAReplyEndsOnceTheConversationIsForgotten(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	a.into.Wait, a.into.OnWait = true, func() { testkit.Must(0, lanternpost.EraseConversation(a.cfg.Path)) }
	if err := a.open().Receive(testkit.Context(t), a.into, nil); !errors.Is(err, lanternpost.ErrConversationGone) || len(testkit.Must(os.ReadDir(a.home))) > 0 {
		t.Errorf("%v, and %v is left", err, testkit.Must(os.ReadDir(a.home)))
	}
}

func TestAFileIsOwedUntilItIsSaved(t *testing.T) {
	for name, meanwhile := range map[string]func(a *answered, before func()){
		"it was only announced": func(*answered, func()) {},
		"a restore took it, and it was posted again": func(a *answered, before func()) {
			before()
			a.expectSaved()
			a.postFileAsBob("form")
		},
		"it was posted again, and passed without a folder": func(a *answered, before func()) {
			before()
			a.expectSaved()
			a.postFileAsBob("form")
			a.expectGiven(false, "")
		},
		"a restore has undone its withdrawal": func(a *answered, _ func()) {
			restore := a.snapshot()
			a.withdraw(1)
			if told := a.receive(a.into); len(told) != 1 || !told[0].Withdrawn || !told[0].Seen {
				a.t.Fatalf("it was given %+v", told)
			}
			a.expectSaved()
			restore()
		},
		"another copy of the conversation has taken it": func(a *answered, _ func()) {
			own, into := a.cfg.Path, a.into.Into
			a.cfg.Path, a.into.Into = filepath.Join(a.t.TempDir(), "copy"), a.t.TempDir()
			testkit.Must(0, os.WriteFile(a.cfg.Path, testkit.Must(os.ReadFile(own)), 0o600))
			a.expectSaved("form")
			a.cfg.Path, a.into.Into = own, into
		},
	} {
		t.Run(name, func(t *testing.T) {
			sealedAndNot(t, func(t *testing.T, p *post) {
				a := answer(p)
				before := a.snapshot()
				a.postFileAsBob("form")
				a.expectGiven(false, " false;")
				meanwhile(a, before)
				a.expectSaved("form")
				a.expectSaved()
				a.expectTaken(true)
			})
		})
	}
}

func TestAFollowerSavesAnOwedFileAsItComesBack(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	restore := a.snapshot()
	a.postFiles("form")
	a.expectGiven(false, " false;")
	restore()
	a.into.Follow, a.into.OnWait = true, func() { a.postFiles("form") }
	err := a.open().Receive(testkit.Context(t), a.into, func(r lanternpost.Received) error {
		if r.Seen && r.Path != "" {
			return errStopped
		}
		return fmt.Errorf("it was given %+v", r)
	})
	if !errors.Is(err, errStopped) {
		t.Error(err)
	}
}

// A stream's state lists only its last 128.
func TestNoReplyRepeatsHoweverLongAgoItWasHandled(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	var replies []inbox.Outgoing
	var want []string
	for i, id := 0, a.id(); i < 300; i++ {
		want = append(want, fmt.Sprint(i))
		replies = append(replies, inbox.Outgoing{Stream: id, Key: want[i], Body: []byte(want[i])})
	}
	post := func() {
		for _, reply := range replies {
			testkit.Must(a.Post(t.Context(), reply))
		}
	}
	restore := a.snapshot()
	post()
	a.expectNew(want...)
	restore()
	post()
	a.postText("new")
	a.expectNew("new")
}

func TestWordOfADeletionAndItsReplyHaveTwoIDs(t *testing.T) {
	t.Parallel()
	a := answer(newPost(t))
	a.postText("text")
	restore := a.snapshot()
	a.withdraw(1)
	word := a.dieInHandler()
	a.into.Has = func(id string) (bool, error) { return id == word, nil }
	a.expectNew()
	restore()
	if id := a.dieInHandler(); id == word || id != testkit.Must(a.Replies(t.Context(), a.id(), 0, 0))[0].ID.String() {
		t.Errorf("the word is %s, and the reply %s", word, id)
	}
	a.expectNew("text")
}

package library_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func (a *answered) filesLeft(pattern string) []string {
	return testkit.Must(filepath.Glob(filepath.Join(a.into.Into, pattern)))
}

func TestAnEnvelopeWhoseReplyIsGoneIsOpenedOrRemoved(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"restore", "withdrawal"} {
		for _, c := range []struct{ isWhole, isOpened bool }{{true, true}, {true, false}, {false, false}} {
			isWhole := c.isWhole
			a, told := answer(newSealedPost(t)), make(chan string, 100)
			var toldOfRestore atomic.Bool
			a.cfg.OnNotice = func(words string) {
				if cause != "restore" || !strings.Contains(words, "the inbox went back") || toldOfRestore.Swap(true) {
					told <- words
				}
			}
			restore := a.snapshot()
			a.postFileAsBob("form")
			err := a.open().Receive(testkit.Context(t), a.into, func(r lanternpost.Received) error {
				if c.isOpened {
					return errStopped
				}
				return errors.Join(errStopped, os.Remove(r.Path))
			})
			envelopes := a.filesLeft("unopened-*")
			if !errors.Is(err, errStopped) || len(envelopes) != 1 {
				t.Fatalf("the stopped call has left %q: %v", envelopes, err)
			} else if !isWhole {
				testkit.Must(0, errors.Join(os.Truncate(envelopes[0], 10), os.Rename(envelopes[0], envelopes[0]+".part")))
			}
			if cause == "restore" {
				restore()
			} else {
				a.withdraw(1)
				a.receive(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell})
			}
			a.receive(a.into)
			left := a.filesLeft("*")
			if !isWhole && left == nil {
				continue
			} else if !isWhole || len(left) != 1 || string(testkit.Must(os.ReadFile(left[0]))) != "form" {
				t.Errorf("after a %s, the folder keeps %q of an envelope (whole: %t)", cause, left, isWhole)
			} else if len(told) != 1 || !strings.Contains(<-told, left[0]) {
				t.Errorf("after a %s, the source is not told of %s", cause, left[0])
			}
		}
	}
}

func TestOnlyAConversationsOwnPartsAreRemoved(t *testing.T) {
	t.Parallel()
	for _, downloads := range []bool{false, true} {
		a := answer(newPost(t))
		restore := a.snapshot()
		a.postFiles("form")
		id := testkit.Must(a.Replies(t.Context(), a.id(), 0, 0))[0].ID.String()
		own, others := filepath.Join(a.into.Into, "reply-"+id[16:]+"-form"), filepath.Join(a.into.Into, "reply-0123456789abcdef-form.part")
		if downloads {
			a.receive(lanternpost.ReceiveOptions{Has: lanternpost.CannotTell})
		} else if testkit.Must(0, os.Mkdir(own, 0o700)); a.open().Receive(testkit.Context(t), a.into, nil) == nil { // so it ends in mid-download, as by a kill
			t.Fatal("the download has ended well")
		}
		testkit.Must(0, errors.Join(os.RemoveAll(own), os.WriteFile(own+".part", []byte("fo"), 0o600), os.WriteFile(others, nil, 0o600)))
		if restore(); !downloads {
			a.receive(a.into)
		} else if _, err := a.open().Download(testkit.Context(t), a.into.Into, id); !errors.Is(err, lanternpost.ErrRemoved) {
			t.Fatal(err)
		}
		if left := a.filesLeft("*"); !slices.Equal(left, []string{others}) {
			t.Errorf("the folder has %q (by Download: %t)", left, downloads)
		}
	}
}

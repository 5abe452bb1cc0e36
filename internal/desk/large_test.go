package desk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost"
	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

// countFetches counts the downloads of files from now on.
func (n *newsroom) countFetches() *atomic.Int32 {
	var fetches atomic.Int32
	n.inject(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/attachment") {
			fetches.Add(1)
		}
		return false
	})
	return &fetches
}

func scans(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(i, ".jpg"))
	}
	return names
}

// sendNamesakes sends two different files of one name and size.
func (s *source) sendNamesakes(size int) *source {
	letter := lanternpost.Letter{Key: testkit.NewKey()}
	for range 2 {
		letter.Files = append(letter.Files, lanternpost.Enclosure{Name: "video.mp4", Content: bytes.NewReader(testkit.Random(size))})
	}
	testkit.Must(s.Queue(letter))
	testkit.Must(0, s.Flush(testkit.Context(s.n)))
	return s
}

func TestAFilesHeadIsFetchedOnlyOnce(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "the scans", scans(20)...).send("bob", "", scans(20)...).sendNamesakes(1<<20)
	fetches := n.countFetches()
	a.list()
	a.reopen()
	s.send("", "one more line")
	testkit.Must(0, a.replyAndNote(s))
	if a.list(); len(a.Thread(s.id).History(n.ctx).Entries) != 46 || fetches.Load() != 42 {
		t.Errorf("42 files were fetched %d times", fetches.Load())
	}
	testkit.Must(0, a.Delete(n.ctx, s.id, a.list()[0].Mark, true))
	s.expectTips(20)
}

func TestALongStreamKeepsNoNewTipWaiting(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.seat(alice, false)
	a.LookTime = 0 // so that each turn reads one file
	for range 6 {
		n.newSource().send("bob", "", scans(5)...)
	}
	for range 2 {
		testkit.Must(a.Look(n.ctx))
	}
	s := n.newSource().send("", "", "urgent.pdf")
	left := testkit.Must(a.Look(n.ctx))
	if listed, _ := a.Sources(); len(listed) != 1 || listed[0].Stream.ID != s.id || left.Unlisted != 6 {
		t.Errorf("%d are listed, and %+v left", len(listed), left)
	}
}

func TestStreamsThatKeepFailingTakeNoOthersTurn(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a := n.seat(alice, false)
	a.LookTime = 0
	for range 6 {
		n.newSource().send("", "", "broken.pdf")
	}
	n.inject(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "/attachment") && unavailable(w)
	})
	_, _ = a.Look(n.ctx)
	if left, err := a.Look(n.ctx); left.Streams > 0 || strings.Count(fmt.Sprint(err), "stream ") != 6 {
		t.Errorf("%+v are left, with %v", left, err)
	}
	n.fault.Store(nil)
	_, _ = a.Look(n.ctx)
	if listed := a.list(); len(listed) != 6 {
		t.Errorf("%d are listed", len(listed))
	}
}

func TestAnIndexThatReadsOnAgreesWithAFreshOne(t *testing.T) {
	t.Parallel()
	n, random := newNewsroom(t), rand.New(rand.NewPCG(1, 2))
	a, b, s := n.seat(alice, true), n.seat(bob, true), n.newSource().send("", "first", scans(17)...)
	for step := range 40 {
		switch word := fmt.Sprint("word", step); random.IntN(7) {
		case 0:
			s.send("", word)
		case 1:
			s.send([]string{"", "alice", "bob"}[random.IntN(3)], "", word, word+"b")
		case 2:
			s.sendNamesakes(100)
		case 3, 4:
			held := testkit.Must(n.inbox.ReadStream(n.ctx, s.id, inbox.Ref{}, 0))
			if testkit.Must(0, n.inbox.Delete(n.ctx, held[1+random.IntN(len(held)-1)].Ref)); random.IntN(2) == 0 {
				s.send("", "", word+" in its place")
			}
		case 5:
			thread := b.Thread(s.id)
			thread.History(n.ctx)
			turn, _ := thread.Turn()
			testkit.Must(0, b.Assign(n.ctx, s.id, turn, "alice"))
		case 6:
			testkit.Must(0, b.replyAndNote(s))
		}
		a.reopen()
		a.LookTime = 0
		if testkit.Must(a.Look(n.ctx)); random.IntN(3) > 0 {
			continue
		}
		fresh := *a
		fresh.Desk = reporter.NewDesk(a.Remote, alice, cards...)
		got, want := describe(a.list()[0]), describe(fresh.list()[0])
		if got != want || a.Thread(s.id).History(n.ctx).Mark() != a.list()[0].Mark {
			t.Fatalf("after step %d it has\n%s, want\n%s", step, got, want)
		}
	}
}

func describe(s reporter.Listed) string {
	return fmt.Sprintf("%s %+v %q %q %d %q", s.Mark, s.Extent, s.Preview, s.Owner, s.Unread(), slices.Sorted(strings.FieldsSeq(s.Words)))
}

func TestALongTextIsHeldOnlyInPartUntilItIsAskedFor(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "first").send("", strings.Repeat("é\x01 ", 500_000)+"The end.")
	if held := len(a.Thread(s.id).History(n.ctx).Entries[1].Text); held > 16<<10 {
		t.Errorf("a history holds %d bytes of it", held)
	} else if words := a.list()[0].Words; len(words) > 100 {
		t.Errorf("the index holds %d bytes of it", len(words))
	}
	s.send("", strings.Repeat("and so on ", 2000)+"The very end.")
	_, tab := a.visitWide(t)
	choose(tab, s)
	tab.MustElement(".tip:last-child .quiet").MustClick()
	tab.Sees("The very end.")
}

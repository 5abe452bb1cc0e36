package desk

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

func (s *source) expectTips(want int) {
	s.n.Helper()
	if held := testkit.Must(s.n.inbox.ReadStream(s.n.ctx, s.id, inbox.Ref{}, 0)); len(held) != want {
		s.n.Errorf("the inbox holds %d tips of %s, want %d", len(held), s.name, want)
	}
}

func TestDeletingTakesNoFileThatNobodyHasSeenWhicheverCallFails(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "junk")
	mark := a.list()[0].Mark
	s.send("", "", "minutes.txt")
	for failing := range int32(8) {
		var calls atomic.Int32
		n.inject(func(w http.ResponseWriter, _ *http.Request) bool { return calls.Add(1) == failing && unavailable(w) })
		if a.Delete(n.ctx, s.id, mark, false) == nil {
			t.Errorf("it succeeds if call %d fails", failing)
		}
		s.expectTips(2)
	}
}

func TestDeletingSparesWhatAColleagueHasDoneSince(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "lottery")
	for _, act := range []func() error{
		func() error { return b.Assign(n.ctx, s.id, 0, "bob") },
		func() error { return b.WriteNote(n.ctx, s.id, "1", "this one is real") },
		func() error { return b.Thread(s.id).Reply(n.ctx, "1", []byte("go on")) },
	} {
		mark := a.list()[0].Mark
		testkit.Must(0, act())
		expectError(t, a.Delete(n.ctx, s.id, mark, false), reporter.ErrChanged)
		s.expectTips(1)
	}
}

func TestDeletingDoesNotSucceedInDoingNothing(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "junk")
	testkit.Must(0, a.Thread(s.id).Reply(n.ctx, "1", []byte("stop")))
	testkit.Must(0, a.Delete(n.ctx, s.id, a.list()[0].Mark, false))
	expectError(t, a.Delete(n.ctx, s.id, a.list()[0].Mark, true), reporter.ErrNoTip)
	if err := a.Delete(n.ctx, s.id, a.list()[0].Mark, false); err == nil || !strings.Contains(err.Error(), "a reply stays") {
		t.Errorf("with only a waiting reply it gave %v", err)
	}
}

func TestATipThatTheInboxWillNotDeleteKeepsNoOther(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "odd").send("", "junk")
	var deletions atomic.Int32
	n.inject(func(w http.ResponseWriter, r *http.Request) bool {
		refused := r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/messages/") && deletions.Add(1) == 1
		if refused {
			http.Error(w, `{"code":"forbidden"}`, http.StatusForbidden)
		}
		return refused
	})
	if err := a.Delete(n.ctx, s.id, a.list()[0].Mark, false); !errors.Is(err, inbox.ErrForbidden) {
		t.Errorf("it gave %v", err)
	}
	a.expect(s, "odd")
}

func TestATakeThatNoColleagueCanReadGoesWithItsTips(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("alice", "for her").send("bob", "for him")
	testkit.Must(0, a.Assign(n.ctx, s.id, 0, "alice"))
	testkit.Must(0, a.Delete(n.ctx, s.id, a.list()[0].Mark, false))
	s.send("", "for all")
	expectOwner(t, "", a)
}

package desk

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
)

// interleave runs all of inner just before the inbox serves outer's nth call. It reports whether outer has made that many.
func (n *newsroom) interleave(nth int32, outer, inner func()) bool {
	var calls atomic.Int32
	n.inject(func(http.ResponseWriter, *http.Request) bool {
		if calls.Add(1) == nth {
			inner()
		}
		return false
	})
	outer()
	return calls.Swap(nth) >= nth
}

func TestADeletionAndATakeNeverBothSucceed(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b := n.seat(alice, true), n.seat(bob, false)
	for _, takesWithin := range []bool{true, false} {
		for nth, met := int32(1), true; met; nth++ {
			s := n.newSource().send("", "lottery")
			a.list()
			var deleted, taken error
			deletion := func() { deleted = a.Delete(n.ctx, s.id, a.Source(s.id).Mark, false) }
			take := func() { taken = b.Assign(n.ctx, s.id, 0, "bob") }
			if takesWithin {
				met = n.interleave(nth, deletion, take)
			} else {
				met = n.interleave(nth, take, deletion)
			}
			if !met {
				continue
			} else if (deleted == nil) == (taken == nil) {
				t.Errorf("at call %d, the deletion gave %v and the Take %v", nth, deleted, taken)
			} else if taken == nil {
				s.expectTips(1)
			} else {
				s.expectTips(0)
			}
		}
	}
}

func TestADeletionLeavesNoClaim(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "lottery")
	if err := b.Delete(n.ctx, s.id, b.list()[0].Mark, false); !errors.Is(err, inbox.ErrForbidden) {
		t.Errorf("without the right: %v", err)
	}
	testkit.Must(0, a.Delete(n.ctx, s.id, a.list()[0].Mark, false))
	if notes := testkit.Must(reporter.Replies(n.ctx, a.Remote, inbox.NotesStream)); len(notes) > 0 {
		t.Errorf("%d notes stay", len(notes))
	}
}

func TestSourcesThatAreDeletedTogetherShareAClaim(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, marks := n.seat(alice, true), map[inbox.StreamID]string{}
	for range 3 {
		n.newSource().send("", "lottery")
	}
	for _, source := range a.list() {
		marks[source.Stream.ID] = source.Mark
	}
	server, stop := a.serve()
	defer stop()
	body := testkit.Must(json.Marshal(map[string]any{"marks": marks, "delete": true}))
	testkit.Must(server.postClear(nil, httptest.NewRequestWithContext(n.ctx, http.MethodPost, "/", bytes.NewReader(body))))
	if notes := testkit.Must(a.Remote.Replies(n.ctx, inbox.NotesStream, 0, 0)); len(notes) != 1 || !notes[0].Withdrawn || len(a.list()) > 0 {
		t.Errorf("it has left %d notes and %d sources", len(notes), len(a.list()))
	}
}

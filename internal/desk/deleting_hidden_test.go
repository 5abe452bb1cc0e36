package desk

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func TestADeletionPassesNoTakeOfAColleagueWhoDoesNotKnowTheDeleter(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b, c, s, junk := n.seat(bob, false), n.seat(carol, true), n.newSource().send("", "the minutes"), n.newSource().send("", "lottery")
	b.knowOnly(cards[:2]...)
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	expectError(t, c.delete(s), reporter.ErrMayBeTaken)
	s.expectTips(1)
	expectError(t, c.delete(junk), nil)
}

func TestADeletionPassesNoTakeWhosePrivateTipHasGone(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("bob", "first word")
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	testkit.Must(0, n.inbox.Delete(n.ctx, testkit.Must(n.inbox.ReadStream(n.ctx, s.id, inbox.Ref{}, 0))[0].Ref))
	expectError(t, a.delete(s.send("", "the minutes")), reporter.ErrMayBeTaken)
	s.expectTips(1)
}

func TestAPrivateNoteOnAnotherSourceStopsNoDeletion(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, private := n.seat(alice, true), n.seat(bob, false), n.newSource().send("bob", "first word")
	testkit.Must(0, b.Assign(n.ctx, private.id, 0, "bob"))
	expectError(t, a.delete(n.newSource().send("bob", "lottery").send("", "lottery")), nil)
}

func TestAnEarlierReleasesTakeStopsADeletionOnceItsTakerHasListed(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b, c, s := n.seat(bob, false), n.seat(carol, true), n.newSource().send("", "the minutes")
	b.knowOnly(cards[:2]...)
	var note bytes.Buffer
	said := testkit.Must(json.Marshal(reporter.Said{About: s.id, Turn: 1, Owner: "bob"}))
	testkit.Must(0, bob.SealNote(&note, inbox.NotesStream, cards[:2], bytes.NewReader(said)))
	testkit.Must(b.Remote.Reply(n.ctx, inbox.NotesStream, note.Bytes(), "old"))
	for range 2 {
		b.list()
		b.reopen()
	}
	if notes := testkit.Must(reporter.Replies(n.ctx, b.Remote, inbox.NotesStream)); len(notes) != 2 {
		t.Errorf("one Take has become %d notes", len(notes))
	}
	expectError(t, c.delete(s), reporter.ErrMayBeTaken)
	expectOwner(t, "bob", b)
}

// neverBoth runs each of a deletion and a Take before every call of the other.
func (n *newsroom) neverBoth(deleter, taker *seat, newSource func() *source) {
	for _, takesWithin := range []bool{true, false} {
		for nth, met := int32(1), true; met; nth++ {
			s := newSource()
			deleter.list()
			var deleted, taken error
			outer := func() { deleted = deleter.Delete(n.ctx, s.id, deleter.Source(s.id).Mark, false) }
			inner := func() { taken = taker.Assign(n.ctx, s.id, 0, taker.Name()) }
			if !takesWithin {
				outer, inner = inner, outer
			}
			if met = n.interleave(nth, outer, inner); met && deleted == nil && taken == nil {
				n.Errorf("at call %d, both have succeeded", nth)
			} else if met && taken == nil {
				s.expectTips(1)
			}
		}
	}
}

func TestADeletionAndATakeOfStrangersNeverBothSucceed(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, c := n.seat(alice, true), n.seat(carol, false)
	a.knowOnly(alice.Card())
	c.knowOnly(carol.Card())
	n.neverBoth(a, c, func() *source { return n.newSource().send("", "lottery") })
}

func TestADeletionOnAFullInboxPassesNoTake(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b := n.seat(alice, true), n.seat(bob, false)
	s := n.newSource().send("", strings.Repeat("junk ", 500_000))
	a.list()
	testkit.Must(0, n.inbox.Close())
	n.capacity = 2 << 20
	n.startInbox()
	expectError(t, b.Assign(n.ctx, s.id, 0, "bob"), inbox.ErrFull)
	var met atomic.Bool
	n.inject(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/messages/") && !met.Swap(true) {
			testkit.Must(0, n.inbox.Close())
			n.capacity = 0
			n.startInbox()
			expectError(t, b.Assign(n.ctx, s.id, 0, "bob"), reporter.ErrOvertaken)
		}
		return false
	})
	expectError(t, a.delete(s), nil)
	if s.expectTips(0); !met.Load() {
		t.Error("no Take has met the deletion")
	}
}

func TestADeletionWithoutRoomForItsClaimTakesNothing(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "lottery")
	n.inject(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost {
			http.Error(w, `{"code":"full"}`, http.StatusInsufficientStorage)
		}
		return r.Method == http.MethodPost
	})
	expectError(t, a.delete(s), inbox.ErrFull)
	s.expectTips(1)
}

// The inbox goes by that deadline, however long the deleter's machine sleeps.
func TestADeletionsCallsEndWithItsClaim(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, true), n.newSource().send("", "lottery")
	millisecondsOf := func(reading string) time.Duration {
		_, number, _ := strings.Cut(reading, ":")
		count, _ := strconv.Atoi(number)
		return time.Duration(count) * time.Millisecond
	}
	n.inject(func(w http.ResponseWriter, r *http.Request) bool {
		n.handler.ServeHTTP(w, r)
		due, now := millisecondsOf(r.Header.Get("Lanternpost-Deadline")), millisecondsOf(w.Header().Get("Lanternpost-Clock"))
		if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/messages/") && (due == 0 || due-now > 4*time.Minute) {
			t.Errorf("at %v, a tip's deletion has the deadline %v", now, due)
		}
		return true
	})
	expectError(t, a.delete(s), nil)
}

func TestADeletionPassesNoTakeWhoseNumberALostNoteHad(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "the minutes")
	snapshot := t.TempDir()
	testkit.Must(0, errors.Join(n.inbox.Close(), os.CopyFS(snapshot, os.DirFS(n.dir))))
	n.startInbox()
	other := n.newSource().send("", "lottery")
	for range 3 {
		testkit.Must(0, b.WriteNote(n.ctx, other.id, testkit.NewKey(), "junk"))
	}
	a.list()
	testkit.Must(0, n.inbox.Close())
	n.dir = snapshot
	for _, key := range testkit.Must(filepath.Glob(filepath.Join(snapshot, "*.key"))) {
		testkit.Must(0, os.Chmod(key, 0o600))
	}
	n.startInbox()
	a.Remote, b = n.seat(alice, true).Remote, n.seat(bob, false) // as if her token had outlasted a return that nothing has noticed
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	if err := a.Delete(n.ctx, s.id, a.Source(s.id).Mark, false); !errors.Is(err, reporter.ErrChanged) {
		t.Errorf("the deletion gave %v", err)
	}
	s.expectTips(1)
}

func TestADeletionPassesNoNewcomersTakeOfASourceThatWasLetGo(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, c, s := n.seat(alice, true), n.seat(carol, false), n.newSource().send("", "the minutes")
	a.knowOnly(cards[:2]...)
	testkit.Must(0, errors.Join(a.Assign(n.ctx, s.id, 0, "alice"), a.Assign(n.ctx, s.id, 1, ""), c.Assign(n.ctx, s.id, 0, "carol")))
	expectError(t, a.delete(s), reporter.ErrStrangersTake)
}

func TestATakeThatItsRivalCannotReadAllowsNoDeletion(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, c, s := n.seat(alice, true), n.seat(carol, false), n.newSource().send("carol", "first word")
	a.knowOnly(cards[:2]...)
	testkit.Must(0, c.Assign(n.ctx, s.id, 0, "carol"))
	testkit.Must(0, a.Assign(n.ctx, s.send("", "the minutes").id, 0, "alice"))
	expectError(t, a.delete(s), reporter.ErrMayBeTaken)
	a.check(cards...)
	testkit.Must(0, a.Assign(n.ctx, s.id, 1, "alice"))
	expectOwner(t, "alice", c)
	expectError(t, a.delete(s), nil)
}

func TestRenewingAnEarlierReleasesTakeTakesNothingBack(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, c, s := n.seat(alice, false), n.seat(bob, false), n.seat(carol, false), n.newSource().send("", "the minutes")
	b.knowOnly(cards[:2]...)
	for taker, readers := range []seal.Cards{cards[:2], cards} {
		var note bytes.Buffer
		key := []*seal.Key{bob, carol}[taker]
		said := testkit.Must(json.Marshal(reporter.Said{About: s.id, Turn: 1, Owner: key.Card().Name}))
		testkit.Must(0, key.SealNote(&note, inbox.NotesStream, readers, bytes.NewReader(said)))
		testkit.Must(c.Remote.Reply(n.ctx, inbox.NotesStream, note.Bytes(), testkit.NewKey()))
	}
	b.list()
	expectOwner(t, "carol", a)
}

func TestATakeOutlastsItsFirstNoteWhileItsSourceWrites(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "first word")
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	s.send("", "more")
	for range 3 {
		b.list()
	}
	notes := testkit.Must(reporter.Replies(n.ctx, a.Remote, inbox.NotesStream))
	if len(notes) != 2 {
		t.Errorf("one more tip has made %d notes of the Take", len(notes))
	}
	a.expect(s, "first word | bob>bob | more")
	testkit.Must(0, n.inbox.Withdraw(n.ctx, inbox.NotesStream, notes[0].Ref)) // as retention does
	expectOwner(t, "bob", a, b)
}

func TestAnUnknownColleaguesTakeGivesWayOnceTheyHaveLeft(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, c, s := n.seat(alice, true), n.seat(carol, false), n.newSource().send("", "the minutes")
	a.knowOnly(cards[:2]...)
	testkit.Must(0, errors.Join(n.sign(a.dir, cards...), c.Assign(n.ctx, s.id, 0, "carol"), a.Assign(n.ctx, s.id, 0, "alice")))
	expectError(t, a.delete(s), reporter.ErrStrangersTake)
	testkit.Must(0, n.sign(a.dir, cards[:2]...))
	expectError(t, a.delete(s), nil)
}

func TestRenewingAnEarlierReleasesTakePassesNoHiddenOne(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, false), n.seat(bob, false), n.newSource().send("alice", "one").send("bob", "two")
	for _, key := range []*seal.Key{alice, bob} {
		var note bytes.Buffer
		said := testkit.Must(json.Marshal(reporter.Said{About: s.id, Turn: 1, Owner: key.Card().Name}))
		testkit.Must(0, key.SealNote(&note, inbox.NotesStream, nil, bytes.NewReader(said)))
		testkit.Must(a.Remote.Reply(n.ctx, inbox.NotesStream, note.Bytes(), testkit.NewKey()))
	}
	s.send("", "three")
	a.list()
	expectOwner(t, "bob", b)
}

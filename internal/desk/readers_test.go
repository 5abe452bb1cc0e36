package desk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// expectReaders compares whose keys open the last reply to a source, and the last note.
func (s *source) expectReaders(want string) {
	s.n.Helper()
	for _, stream := range []inbox.StreamID{s.id, inbox.NotesStream} {
		replies := testkit.Must(s.n.inbox.Replies(s.n.ctx, stream, 0, 0))
		var readers []string
		for _, key := range []*seal.Key{alice, bob, carol} {
			open := key.OpenAnyReply
			if stream == inbox.NotesStream {
				open = key.OpenNote
			}
			if _, err := open(bytes.NewReader(replies[len(replies)-1].Body), stream); err == nil {
				readers = append(readers, key.Card().Name)
			}
		}
		if strings.Join(readers, " ") != want {
			s.n.Errorf("%v open the last reply of stream %s, want %s", readers, stream, want)
		}
	}
}

func (s *seat) replyAndNote(to *source) error {
	return errors.Join(s.Thread(to.id).Reply(s.n.ctx, testkit.NewKey(), []byte("thank you")), s.WriteNote(s.n.ctx, to.id, testkit.NewKey(), "a clerk"))
}

// forge posts a note that no desk would write.
func (s *seat) forge(said map[string]any) {
	var note bytes.Buffer
	testkit.Must(0, s.key.SealNote(&note, inbox.NotesStream, cards, bytes.NewReader(testkit.Must(json.Marshal(said)))))
	testkit.Must(s.Remote.Reply(s.n.ctx, inbox.NotesStream, note.Bytes(), testkit.NewKey()))
}

// holdOverdueMasthead gives the reporter and the inbox one that ran out long ago.
func (s *seat) holdOverdueMasthead() (*seal.NewsroomKey, seal.Masthead) {
	key := seal.NewNewsroomKey()
	old := testkit.Must(key.Sign(cards, seal.Stamp{}, time.Now().AddDate(-1, 0, 0), time.Hour))
	testkit.Must(0, errors.Join(os.WriteFile(filepath.Join(s.dir, reporter.MastheadFile), []byte(old.Text()), 0o600), s.n.inbox.SetMasthead(s.n.ctx, old.Text())))
	return key, old
}

func expectOwner(t *testing.T, want string, seats ...*seat) {
	t.Helper()
	for _, s := range seats {
		if got := s.list()[0].Owner; got != want {
			t.Errorf("%s is told that %q has the source, want %q", s.Name(), got, want)
		}
	}
}

func TestAReplyGainsNoReaderOnceAPrivateTipIsGone(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, false), n.newSource().send("", "a tip for all").send("alice", "my name is Jo, and only you may know")
	testkit.Must(0, n.inbox.Delete(n.ctx, a.Thread(s.id).History(n.ctx).Entries[1].Ref))
	a.reopen()
	testkit.Must(0, a.replyAndNote(s))
	s.expectReaders("alice")
	testkit.Must(0, errors.Join(a.Assign(n.ctx, s.id, 0, "bob"), a.replyAndNote(s)))
	s.expectReaders("alice bob")
}

func TestNoReaderIsNamedBesideATipThatCannotBeRead(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s := n.seat(alice, false), n.newSource().send("", "a tip", "broken.pdf")
	n.inject(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "/attachment") && unavailable(w)
	})
	shown := a.Thread(s.id)
	if shown.History(n.ctx); len(testkit.Must(shown.Readers(n.ctx))) > 0 {
		t.Error("it names colleagues who would not get a reply")
	}
}

func TestOnlyAReaderOfATipCanHandItOver(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, false), n.seat(bob, false), n.newSource().send("alice", "about bob")
	opened, _, err := alice.OpenTip(bytes.NewReader(testkit.Must(n.inbox.ReadStream(n.ctx, s.id, inbox.Ref{}, 0))[0].Body), s.id, false)
	envelope, _ := testkit.Must(opened, err).FileKey() // anyone can work this name out
	claim := func(turn int) {
		b.forge(map[string]any{"about": s.id, "keys": seal.FileKeys{envelope: make([]byte, 16)}})
		b.forge(map[string]any{"about": s.id, "owner": "bob", "handed": []string{envelope}, "turn": turn})
		a.list()
		testkit.Must(0, a.replyAndNote(s))
		s.expectReaders("alice")
	}
	claim(0)
	claim(1)
	expectOwner(t, "", a)
	s.send("", "for all")
	claim(2)
}

func TestNothingLeavesUnderAnOverdueMasthead(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b, s := n.seat(bob, false), n.newSource().send("bob", "a tip")
	key, old := b.holdOverdueMasthead()
	for i, err := range []error{b.Thread(s.id).Reply(n.ctx, "1", []byte("at six")), b.WriteNote(n.ctx, s.id, "1", "a clerk"), b.Assign(n.ctx, s.id, 0, "alice")} {
		if err == nil || !strings.Contains(err.Error(), "masthead has run out") {
			t.Errorf("call %d gave %v", i+1, err)
		}
	}
	b.expect(s, "a tip")
	testkit.Must(0, n.inbox.SetMasthead(n.ctx, testkit.Must(key.Renew(old, time.Now().Add(time.Hour))).Text()))
	testkit.Must(0, b.replyAndNote(s))
}

func TestWhatALeaverWroteStaysAndCanBeHandedOn(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, c, s := n.seat(alice, false), n.seat(bob, false), n.seat(carol, false), n.newSource().send("alice", "the ledger")
	testkit.Must(0, errors.Join(a.replyAndNote(s), a.Assign(n.ctx, s.id, 0, "bob")))
	const thread = "the ledger | alice: thank you | alice: a clerk | alice>bob"
	b.check(cards[1:]...)
	b.expect(s, thread)
	expectOwner(t, "bob", b)
	testkit.Must(0, b.replyAndNote(s))
	s.expectReaders("bob")

	testkit.Must(0, os.Remove(filepath.Join(c.dir, "colleagues.txt"))) // carol is new, and never had alice's card
	c.check(cards[1:]...)
	testkit.Must(0, b.Assign(n.ctx, s.id, 1, "carol"))
	c.expect(s, thread+" | bob: thank you | bob: a clerk | bob>carol")
	testkit.Must(0, c.replyAndNote(s))
	s.expectReaders("bob carol")
}

func TestANoteOutlastsTheTipThatItsWriterShared(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, false), n.seat(bob, false), n.newSource().send("", "for all")
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	s.send("alice", "for her")
	testkit.Must(0, n.inbox.Delete(n.ctx, b.Thread(s.id).History(n.ctx).Entries[0].Ref))
	expectOwner(t, "bob", a)
}

func TestANoteOfAColleagueWhomTheReporterHasYetToCheckIsNotLostInSilence(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, c, s := n.seat(alice, true), n.seat(carol, false), n.newSource().send("", "a tip")
	testkit.Must(0, os.Remove(filepath.Join(a.dir, "colleagues.txt")))
	a.check(cards[:2]...)
	mark := a.list()[0].Mark
	testkit.Must(0, c.Assign(n.ctx, s.id, 0, "carol"))
	expectError(t, a.Delete(n.ctx, s.id, mark, false), reporter.ErrChanged)
	if a.expect(s, "a tip | ?"); a.list()[0].Unread() != 2 {
		t.Error("it is no news")
	}
	a.check(cards...)
	expectOwner(t, "carol", a)
}

func TestATakeWinsOverOneThatItsWriterCannotRead(t *testing.T) {
	t.Parallel()
	for _, owners := range [][]string{{"alice"}, {"alice", ""}} {
		n := newNewsroom(t)
		a, b, c, s := n.seat(alice, false), n.seat(bob, false), n.seat(carol, false), n.newSource().send("alice", "first")
		for turn, owner := range owners {
			testkit.Must(0, a.Assign(n.ctx, s.id, uint64(turn), owner))
		}
		s.send("", "second")
		testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
		expectOwner(t, "bob", a, b, c)
		expectError(t, a.Assign(n.ctx, s.id, uint64(len(owners)), ""), reporter.ErrOvertaken)
		testkit.Must(0, a.Assign(n.ctx, s.id, uint64(len(owners))+1, "alice"))
		expectOwner(t, "alice", a, b, c)
	}
}

func TestOpeningASourceShowsWhoHasItNow(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, false), n.seat(bob, false), n.newSource().send("", "a tip")
	a.list()
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	view := testkit.Must((&Server{desk: a.Desk}).getThread(httptest.NewRequest(http.MethodGet, "/", nil), s.id)).(thread)
	if row := a.search("").Rows[0]; view.Owner != "bob" || row.Owner != "bob" {
		t.Errorf("the source says %q, and its row %q", view.Owner, row.Owner)
	}
}

func TestOnlyTheWinnerOfTwoTakesIsShown(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, false), n.seat(bob, false), n.newSource().send("", "a tip")
	testkit.Must(0, b.Assign(n.ctx, s.id, 0, "bob"))
	a.forge(map[string]any{"about": s.id, "owner": "alice", "turn": 1, "after": a.list()[0].Stream.Newest}) // as if she had pressed at the same time
	a.expect(s, "a tip | bob>bob")

	b.list()
	b.SetSeen(s.id, b.Thread(s.id).History(n.ctx))
	testkit.Must(0, a.Assign(n.ctx, s.id, 1, "alice"))
	if b.list()[0].Unread() != 1 {
		t.Error("bob is not told that he has lost the source")
	}
}

func TestACheckRefusesAnInvitationThatIsOutOfDate(t *testing.T) {
	t.Parallel()
	key, dir := seal.NewNewsroomKey(), t.TempDir()
	old := testkit.Must(key.Sign(cards, seal.Stamp{}, time.Now().AddDate(0, -1, 0), time.Hour))
	renewed := testkit.Must(key.Renew(old, time.Now().Add(time.Hour)))
	for want, known := range map[string]seal.Masthead{
		"ran out": old, "<nil>": renewed, "revoked the key of alice": testkit.Must(key.Sign(cards[1:], renewed.Stamp, time.Now(), time.Hour)),
		"added dave": testkit.Must(key.Sign(append(slices.Clone(cards), testkit.Must(seal.NewKey("dave")).Card()), renewed.Stamp, time.Now(), time.Hour)),
	} {
		testkit.Must(0, os.WriteFile(filepath.Join(dir, reporter.MastheadFile), []byte(known.Text()), 0o600))
		if err := reporter.CheckNewsroom(dir, old); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

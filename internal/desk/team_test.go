package desk

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/inbox"
	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

func expectError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func expectNowhere(t *testing.T, dir string, words ...string) {
	t.Helper()
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a folder has none
		for _, word := range words {
			if bytes.Contains(content, []byte(word)) {
				t.Errorf("%s holds %q", path, word)
			}
		}
		return nil
	})
}

func TestColleaguesSeeEachOthersWorkAndNobodyElseDoes(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, false), n.seat(bob, false), n.newSource().send("", "the board knew")
	testkit.Must(0, errors.Join(a.Assign(n.ctx, s.id, 0, "alice"), a.Thread(s.id).Reply(n.ctx, "1", []byte("who else was there"))))
	expectError(t, b.Assign(n.ctx, s.id, 0, "bob"), reporter.ErrOvertaken)
	for range 2 {
		testkit.Must(0, b.WriteNote(n.ctx, s.id, "once", "sounds doubtful"))
	}
	for _, reader := range []*seat{a, b} {
		reader.expect(s, "the board knew | alice>alice | alice: who else was there | bob: sounds doubtful")
		if reader.reopen(); reader.list()[0].Owner != "alice" {
			t.Errorf("%s does not see who has the source", reader.Name())
		}
		expectNowhere(t, reader.dir, "the board knew", "sounds doubtful")
	}
	s.expectReplies("alice: who else was there")
	expectNowhere(t, n.dir, "the board knew", "who else was there", "sounds doubtful")
	for _, note := range testkit.Must(n.inbox.Replies(n.ctx, inbox.NotesStream, 0, 0)) {
		if !seal.IsEnvelope(note.Body) || bytes.Contains(note.Body, []byte(s.id.String())) {
			t.Errorf("the operator reads %.100q", note.Body)
		}
	}

	s.send("alice", "only for you")
	testkit.Must(0, errors.Join(a.Thread(s.id).Reply(n.ctx, "2", []byte("between us")), a.WriteNote(n.ctx, s.id, "2", "private")))
	b.expect(s, "the board knew | alice>alice | alice: who else was there | bob: sounds doubtful | ? | ?")
}

func TestAHandOverOpensWhatIsThereForOneColleague(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, c := n.seat(alice, true), n.seat(bob, true), n.seat(carol, true)
	s := n.newSource().send("alice", "first").send("alice", "", "minutes.txt")
	testkit.Must(0, errors.Join(a.Thread(s.id).Reply(n.ctx, "1", []byte("thanks")), a.WriteNote(n.ctx, s.id, "1", "ask bob")))
	if len(b.list()) > 0 {
		t.Fatal("bob lists alice's source")
	}
	expectError(t, b.Assign(n.ctx, s.id, 0, "bob"), reporter.ErrNoTip)
	expectError(t, b.Ban(n.ctx, s.id, true), reporter.ErrNoTip)
	expectError(t, a.Assign(n.ctx, s.id, 0, "dave"), reporter.ErrNoColleague)

	testkit.Must(0, a.Assign(n.ctx, s.id, 0, "bob"))
	s.send("alice", "later")
	b.expect(s, "first | minutes.txt | alice: thanks | alice: ask bob | alice>bob | ?")
	c.expect(s, "? | ? | ? | ?")
	if b.reopen(); len(b.list()) != 1 || b.list()[0].Owner != "bob" || len(c.list()) > 0 {
		t.Fatalf("bob lists %v, and carol %v", b.list(), c.list())
	}
	file := b.Thread(s.id).History(n.ctx).Entries[1].Ref
	if content := testkit.Must(os.ReadFile(testkit.Must(b.Thread(s.id).Save(n.ctx, file, t.TempDir())))); string(content) != "minutes.txt" {
		t.Errorf("the file holds %q", content)
	}
	testkit.Must(0, errors.Join(b.Thread(s.id).Reply(n.ctx, "1", []byte("bob here")), b.Assign(n.ctx, s.id, 1, "carol")))
	c.expect(s, "first | minutes.txt | alice: thanks | alice: ask bob | alice>bob | ? | bob: bob here | bob>carol")
	s.expectReplies("alice: thanks | bob: bob here")

	testkit.Must(0, reporter.SetColleagues(b.dir, cards[1:])) // alice has left
	b.reopen()
	b.expect(s, "first | minutes.txt | alice: thanks | alice: ask bob | alice>bob | ? | bob: bob here | bob>carol")
}

func TestANoteCountsOnlyFromAColleague(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, s, stranger := n.seat(alice, false), n.newSource().send("", "a tip"), testkit.Must(seal.NewKey("bob"))
	var forged bytes.Buffer
	testkit.Must(0, stranger.SealNote(&forged, inbox.NotesStream, cards, strings.NewReader(`{"about":"`+s.ID()+`","text":"drop it","turn":9,"owner":"bob"}`)))
	for key, body := range map[string][]byte{"forged": forged.Bytes(), "junk": []byte("junk")} {
		testkit.Must(a.Remote.Reply(n.ctx, inbox.NotesStream, body, key))
	}
	if a.expect(s, "a tip"); a.list()[0].Owner != "" {
		t.Error("a stranger has given the source away")
	}
}

func TestDeletingSparesASourceWhoHasWrittenSince(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, s := n.seat(alice, true), n.seat(bob, false), n.newSource().send("", "junk")
	testkit.Must(0, a.WriteNote(n.ctx, s.id, "1", "is it junk?"))
	mark := a.list()[0].Mark
	expectError(t, b.Delete(n.ctx, s.id, mark, false), inbox.ErrForbidden)
	expectError(t, b.Ban(n.ctx, s.id, true), inbox.ErrForbidden)
	s.send("", "no junk")
	expectError(t, a.Delete(n.ctx, s.id, mark, true), reporter.ErrChanged)
	a.expect(s, "junk | alice: is it junk? | no junk")

	testkit.Must(0, a.Delete(n.ctx, s.id, a.list()[0].Mark, true))
	for _, stream := range testkit.Must(n.inbox.Streams(n.ctx, inbox.StreamID{}, 0)) {
		if stream.Bytes > 0 || stream.Banned != (stream.ID == s.id) {
			t.Errorf("left: %+v", stream)
		}
	}
	if len(a.list())+len(b.list()) > 0 {
		t.Error("the source is still listed")
	}
}

func TestDeletingSomeTipsLeavesTheRestWithTheirOwner(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	a, b, c := n.seat(alice, true), n.seat(bob, true), n.seat(carol, true)
	s := n.newSource().send("", "shared").send("alice", "private")
	testkit.Must(0, a.Assign(n.ctx, s.id, 0, "carol"))
	testkit.Must(0, b.Delete(n.ctx, s.id, b.list()[0].Mark, false))
	a.list()
	testkit.Must(0, a.Thread(s.id).Reply(n.ctx, "1", []byte("thanks")))
	c.expect(s, "private | alice>carol | alice: thanks")

	testkit.Must(0, c.Delete(n.ctx, s.id, c.list()[0].Mark, false))
	if notes := testkit.Must(reporter.Replies(n.ctx, c.Remote, inbox.NotesStream)); len(notes) > 0 {
		t.Errorf("%d notes are left", len(notes))
	}
}

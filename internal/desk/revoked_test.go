package desk

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lanternpost/internal/reporter"
	"lanternpost/internal/seal"
	"lanternpost/internal/testkit"
)

// sign renews the masthead in dir if there are no cards, and gives it to the inbox.
func (n *newsroom) sign(dir string, cards ...seal.Card) error {
	testkit.Must(0, reporter.InitNewsroom(dir, nil))
	return n.inbox.SetMasthead(n.ctx, testkit.Must(reporter.SignMasthead(dir, cards, time.Hour, nil)).Text())
}

func TestARenewalFromAnOldCopyBringsNoRevokedKeyBack(t *testing.T) {
	t.Parallel()
	n, editor, backup := newNewsroom(t), t.TempDir(), t.TempDir()
	key := seal.NewNewsroomKey()
	first := testkit.Must(key.Sign(cards, seal.Stamp{}, time.Now().Add(-time.Minute), time.Hour))
	for name, text := range map[string]string{reporter.NewsroomKeyFile: key.Export(), reporter.MastheadFile: first.Text()} {
		testkit.Must(0, os.WriteFile(filepath.Join(editor, name), []byte(text), 0o600))
	}
	testkit.Must(0, errors.Join(os.CopyFS(backup, os.DirFS(editor)), n.sign(editor, cards[1:]...), n.sign(editor)))
	for range 3 {
		if err := n.sign(backup); err == nil || !strings.Contains(err.Error(), "later masthead") {
			t.Fatalf("the inbox says %v", err)
		}
	}

	testkit.Must(reporter.LatestMasthead(n.ctx, backup, n.seat(bob, false).Remote))
	testkit.Must(0, n.sign(backup))
	if renewed := testkit.Must(reporter.LoadMasthead(filepath.Join(backup, reporter.MastheadFile))); !slices.Equal(renewed.Reporters, cards[1:]) {
		t.Errorf("it has renewed %v", renewed.Reporters.Names())
	}
}

func TestARevokedColleagueIsNeitherHandedASourceNorNamedAsAReader(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t)
	b, s := n.seat(bob, false), n.newSource().send("", "a tip")
	testkit.Must(0, n.sign(b.dir, testkit.Must(seal.NewKey("alice")).Card(), bob.Card(), carol.Card()))
	expectError(t, b.Assign(n.ctx, s.id, 0, "alice"), reporter.ErrRevoked)
	b.expect(s, "a tip")

	thread := b.Thread(s.id)
	if thread.History(n.ctx); !slices.Equal(testkit.Must(thread.Readers(n.ctx)), []string{"carol"}) {
		t.Errorf("the readers are %v", testkit.Must(thread.Readers(n.ctx)))
	}
}

// The inbox may have lost its folder too, or never have had a masthead.
func TestAReporterGivesTheInboxAMastheadThatItLacks(t *testing.T) {
	t.Parallel()
	n, editor := newNewsroom(t), t.TempDir()
	testkit.Must(0, reporter.InitNewsroom(editor, nil))
	for i, key := range []*seal.Key{bob, carol} {
		signed, s := testkit.Must(reporter.SignMasthead(editor, cards[i:], time.Hour, nil)), n.seat(key, false)
		testkit.Must(0, errors.Join(os.WriteFile(filepath.Join(s.dir, reporter.MastheadFile), []byte(signed.Text()), 0o600), s.Refresh(n.ctx)))
		if testkit.Must(s.Remote.Masthead(n.ctx)) != signed.Text() {
			t.Errorf("the inbox lacks masthead %d", i+1)
		}
	}
}

package library_test

import (
	"archive/zip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/reporter"
	"lanternpost/internal/testkit"
	"lanternpost/internal/testkit/inboxtest"
)

// upgradedSource is one of the conversations that testdata/losses/make.sh has had a release leave, with its inbox's backups.
type upgradedSource struct {
	*post
	backups *zip.ReadCloser
}

func upgradeSource(t *testing.T, release, name string) *upgradedSource {
	u := &upgradedSource{newPost(t), testkit.Must(zip.OpenReader("testdata/losses/" + release + ".zip"))}
	t.Cleanup(func() { u.backups.Close() })
	u.cfg.Path = filepath.Join(u.goBack("with-none"), name)
	u.cfg.Inbox, u.cfg.Moved = u.Key()+"@"+u.place, true
	return u
}

// goBack starts the inbox on a backup, and returns the folder that has a fresh copy of the whole fixture.
func (u *upgradedSource) goBack(backup string) string {
	dir := u.t.TempDir()
	testkit.Must(0, os.CopyFS(dir, u.backups))
	testkit.Must(0, filepath.WalkDir(dir, func(path string, _ os.DirEntry, err error) error { return errors.Join(err, os.Chmod(path, 0o700)) }))
	u.restoreFrom(filepath.Join(dir, backup))
	return dir
}

func (u *upgradedSource) expectLoss(backup, want string) {
	u.t.Helper()
	u.goBack(backup)
	// An upgrade holds nothing, so the store is held only once the source has shown a later mark.
	told, operator := make(chan struct{}), new(sync.WaitGroup)
	defer operator.Wait()
	defer close(told)
	operator.Go(func() {
		for {
			select {
			case <-told:
				return
			case <-time.After(20 * time.Millisecond):
				_ = inboxtest.GoOn(u.t.Context(), u.Inbox) // or the next round does
			}
		}
	})
	loss := u.nextLoss()
	got := fmt.Sprint(loss.Messages, loss.Files)
	if loss.UncheckedMessages != nil || loss.UncheckedFiles != nil {
		got += fmt.Sprint(" unchecked ", loss.UncheckedMessages, loss.UncheckedFiles)
	}
	if got != want {
		u.t.Errorf("%s, the source was told of messages and files %s, not %s", backup, got, want)
	}
}

const nothing = "[] []"

func TestAConversationOfEachReleaseIsToldExactlyWhatIsLost(t *testing.T) {
	t.Parallel()
	for i, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u, file := upgradeSource(t, release, "untold.toml"), "[[1 1]]"
			u.expectLoss("with-two", nothing)
			u.expectLoss("with-one", "[[2 2]] "+file)
			u.expectLoss("with-two", nothing)
			u.expectLoss("with-none", "[[1 2]] "+file) // it has been told that those were back

			if u = upgradeSource(t, release, "untold.toml"); i == 0 { // which kept no receipt for a file
				file = "[]"
			}
			want := "[[2 2]] " + file
			if i < 4 { // which kept the print of only their last text, so the store's may be either
				want = "[] " + file + " unchecked [[1 2]] []"
			}
			u.expectLoss("with-one", want) // at its very first connection
			var saved lanternpost.Saved
			u.cfg.OnSaved = func(receipt lanternpost.Saved) error { saved = receipt; return nil }
			if testkit.Must(0, u.open().Send(testkit.Context(t), u.onDisk("", 1), nil)); saved.File != min(uint64(i), 1)+1 {
				t.Errorf("the next file has number %d", saved.File)
			}
			u.expectLoss("with-two", fmt.Sprintf("[] [[%d %[1]d]]", saved.File))
		})
	}
}

func TestALossThatAnEarlierReleaseHasToldIsNotToldAgain(t *testing.T) {
	t.Parallel()
	for i, release := range releases[2:] { // the first two could not go on after a loss
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			upgradeSource(t, release, "told.toml").expectLoss("with-one", nothing)
			upgradeSource(t, release, "told.toml").expectLoss("with-none", "[[1 1]] []")
			if i < 2 { // these kept no trace of a gap once they had sent the next message
				upgradeSource(t, release, "gone-on.toml").expectLoss("with-one", "[] [] unchecked [[1 3]] []")
				return
			}
			upgradeSource(t, release, "gone-on.toml").expectLoss("with-one", "[[3 3]] []")
			u := upgradeSource(t, release, "gone-on.toml")
			u.expectLoss("with-three", nothing)
			u.expectLoss("with-none", "[[1 1] [3 3]] []")
		})
	}
}

func TestATextOfAnEarlierReleaseIsTheSameAsItsRepeat(t *testing.T) {
	t.Parallel()
	for _, release := range releases[4:] { // which had keys
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u, ctx := upgradeSource(t, release, "untold.toml"), testkit.Context(t)
			u.expectLoss("with-one", "[[2 2]] [[1 1]]")
			testkit.Must(0, u.open().Send(ctx, letter("k2", "two"), nil))
			u.expectLoss("with-two", nothing)
			var saved lanternpost.Saved
			u.cfg.OnSaved = func(receipt lanternpost.Saved) error { saved = receipt; return nil }
			testkit.Must(0, u.open().Send(ctx, letter("k2", "two"), nil))
			if held := strings.Join(u.names(), " "); held != "one two minutes" || saved.Message != 2 {
				t.Errorf("the repeat is message %d, and the inbox has %q", saved.Message, held)
			}
		})
	}
}

// The service had deleted both texts before the upgrade, or they are sealed. So the first copy does not have its repeat's name.
func TestARepeatOfANamelessTextIsNotCalledLost(t *testing.T) {
	t.Parallel()
	for _, release := range releases[4:] {
		for _, kind := range []string{"deleted", "sealed"} {
			t.Run(release+" "+kind, func(t *testing.T) {
				t.Parallel()
				u := upgradeSource(t, release+"-"+kind, "untold.toml")
				u.expectLoss("with-one", "[[2 2]] [[1 1]]")
				testkit.Must(0, u.open().Send(testkit.Context(t), letter("k2", "two"), nil))
				u.expectLoss("with-two", "[] [] unchecked [[3 3]] []")
				u.expectLoss("with-two", nothing)
			})
		}
	}
}

// Of the source's 140 texts, the store has the first, and two others in the next places.
func TestARivalStoreHidesNoLossFromAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, release := range releases[3:] {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u := upgradeSource(t, release+"-rival", "untold.toml")
			u.expectLoss("with-others", "[] [] unchecked [[1 140]] []")
			u.expectLoss("with-others", nothing)
		})
	}
}

func TestAFinishedLetterOfAnEarlierReleaseIsKnownToItsReaders(t *testing.T) {
	t.Parallel()
	for _, release := range releases[4:] {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u := upgradeSource(t, release+"-deleted", "untold.toml")
			u.goBack("with-one")
			first := u.held()[0]
			u.goBack("with-two")
			if testkit.Must(0, u.open().Send(testkit.Context(t), letter("k1", "one"), nil)); u.held()[0].ID != first.ID {
				t.Errorf("the repeat of %v is %v", first.ID, u.held()[0].ID)
			}

			u = upgradeSource(t, release+"-sealed", "untold.toml")
			key := testkit.Must(reporter.LoadKey(u.goBack("with-two"), nil))
			testkit.Must(0, u.open().Send(testkit.Context(t), letter("k1", "one"), nil))
			u.expectTips(key, "one", "two", "minutes 7")
		})
	}
}

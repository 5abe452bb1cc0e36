//go:build unix

package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func serving(t *testing.T, url, folder, name string) *DB {
	db := process(t, url, folder)
	db.ServeAs(name)
	return db
}

func (p pair) hasServed(t *testing.T, name string) (folder string) {
	folder = newFolder(t)
	db := serving(t, p.both, folder, name)
	testkit.Eventually(t, "a start", func() bool { return db.Prepare(t.Context()) == nil })
	awaitCommit(t, db)
	db.Close()
	return folder
}

// snapshot returns what puts both servers back.
func (p pair) snapshot() (putBack func()) {
	var primary, standby func()
	p.whileStopped(func() { primary, standby = p.primary.Snapshot(), p.standby.Snapshot() })
	return func() { p.whileStopped(func() { primary(); standby() }) }
}

func (p pair) whileStopped(step func()) {
	p.standby.Stop()
	p.primary.Stop()
	step()
	p.primary.Resume()
	p.standby.Resume()
}

func awaitHindrance(t *testing.T, db *DB, words string) {
	t.Helper()
	testkit.Eventually(t, words, func() bool {
		err := db.lineage.compare(t.Context(), terms{patient: true})
		if err == nil {
			t.Fatal("the primary is used")
		}
		return strings.Contains(err.Error(), words)
	})
}

func TestServersThatAllGoBackWaitForTheProcessThatKnowsBetter(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	a, b := p.hasServed(t, "a:1"), p.hasServed(t, "b:1")
	putBack := p.snapshot()
	writer, unaware := serving(t, p.both, a, "a:1"), serving(t, p.both, b, "b:1")
	awaitHindrance(t, unaware, "standby-gone a:1`")
	awaitCommit(t, writer)
	writer.Close()
	putBack()
	awaitHindrance(t, unaware, "standby-gone a:1`")
	p.restartPrimary() // beside a standby that has run since the last verdict
	awaitHindrance(t, unaware, "standby-gone a:1`")
	wantNoUse(t, serving(t, p.both, a, "a:1"), errOldDisk)
	wantNoUse(t, unaware, errOldDisk)
}

func TestAStoppedProcessIsAwaitedOnlyIfTheStandbysCannotTell(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	a, running := p.hasServed(t, "a:1"), serving(t, p.both, newFolder(t), "b:1")
	p.restartPrimary()
	awaitCommit(t, running)
	for _, remedy := range []func(){
		func() {
			returned := serving(t, p.both, a, "a:1")
			awaitCommit(t, returned)
			returned.Close()
		},
		func() { testkit.Must(0, process(t, p.both, newFolder(t)).Excuse(t.Context(), []string{"a:1"})) },
	} {
		p.whileStopped(func() {})
		awaitHindrance(t, running, "standby-gone a:1`")
		remedy()
		awaitCommit(t, running)
	}
	p.primary.SQL("update lanternpost_roll set seen = seen - 3")
	running.tendRoll(t.Context())
	if roll := testkit.Must(running.Roll(t.Context())); !slices.Equal(roll, []string{"b:1"}) {
		t.Errorf("three days later, the roll is %q", roll)
	}
}

func TestACrashTakesNoConfirmedCommitFromTheFolder(t *testing.T) {
	t.Parallel()
	p := startPair(t)
	folder := p.hasServed(t, "a:1")
	putBack, crashed := p.snapshot(), filepath.Join(t.TempDir(), "copy", filepath.Base(folder))
	testkit.Must(0, os.CopyFS(filepath.Dir(crashed), os.DirFS(filepath.Dir(folder))))
	writer := serving(t, p.both, folder, "a:1")
	awaitCommit(t, writer)
	last, _ := os.ReadFile(folder + lastSuffix) // all that is sure to be written by now
	testkit.Must(0, errors.Join(os.WriteFile(crashed+lastSuffix, last, 0o600), writer.Close()))
	putBack()
	awaitHindrance(t, serving(t, p.both, crashed, "a:1"), "lacks a commit")
}

func FuzzParseEntries(f *testing.F) {
	whole := entry{1, 2, note{3, 4, 5}}
	f.Add(make([]byte, slotSize))
	f.Fuzz(func(t *testing.T, content []byte) {
		parseEntries(content)
		if entries := parseEntries(slices.Concat(content[:len(content)/slotSize*slotSize], whole.encode())); !slices.Contains(entries, whole) {
			t.Errorf("got %v", entries)
		}
	})
}

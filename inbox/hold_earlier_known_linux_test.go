//go:build knownbugs

package inbox

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestKnownBugAnEarlierReleasesCopyWithoutTimesServes(t *testing.T) {
	m := newMovingInbox(t, InitOptions{})
	m.sendRound()
	m.answerRound()
	m.stopAll()
	asEarlierRelease(t, m, false)
	if len(must(filepath.Glob(filepath.Join(m.config.Dir, storeDir, "*.sst")))) == 0 {
		t.Skip("the store has no table, so nothing dates it")
	}
	time.Sleep(2 * time.Second) // Pebble dates a table in whole seconds
	copied := filepath.Join(t.TempDir(), "copy")
	check(os.CopyFS(copied, os.DirFS(m.config.Dir))) // as cp -r does
	m.config.Dir = copied
	m.runAll()
	m.wantHeld(Copied)
}

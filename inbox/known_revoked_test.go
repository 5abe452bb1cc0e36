//go:build knownbugs

package inbox

import (
	"os"
	"path/filepath"
	"testing"
)

func TestKnownBugOldFolderRevivesAToken(t *testing.T) {
	m := newMovingInbox(t, InitOptions{})
	stolen := must(m.AddToken(m.ctx, "bob", true))
	m.stopAll()
	old := filepath.Join(t.TempDir(), "old")
	check(os.CopyFS(old, os.DirFS(m.config.Dir)))
	m.runAll()
	check(m.RevokeToken(m.ctx, "bob"))
	m.stopAll()
	m.config.Dir = old
	m.runAll()
	if _, err := m.admit(m.ctx, reportersRoutes[0], stolen, ""); err == nil {
		t.Error("the revoked token is admitted again")
	}
}

package inbox

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

// TestMain keeps the notes of revocations and the counts of syncs out of the user's own settings.
func TestMain(m *testing.M) {
	settings := must(os.MkdirTemp("", "settings"))
	defer os.RemoveAll(settings)
	check(os.Setenv("XDG_CONFIG_HOME", settings))
	testkit.OftenWaits()
	m.Run()
}

func TestAnOldFolderRevivesNoToken(t *testing.T) {
	t.Parallel()
	m := newMovingInbox(t, InitOptions{})
	stolen, kept := must(m.AddToken(m.ctx, "bob", true)), must(m.AddToken(m.ctx, "alice", true))
	m.stopAll()
	old := filepath.Join(t.TempDir(), "old")
	check(os.CopyFS(old, os.DirFS(m.config.Dir)))
	must(RotateKey(m.config.Dir))
	m.runAll()
	check(m.RevokeToken(m.ctx, "bob"))
	m.stopAll()
	m.config.Dir = old
	m.runAll()
	check(m.resumeAs(Latest)) // which is wrong
	must(m.admit(m.ctx, reportersRoutes[0], kept, ""))
	_, err := m.admit(m.ctx, reportersRoutes[0], stolen, "")
	m.wantError(err, errUnauthorized)
}

package library_test

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// Erasing overwrites a file and then removes it, so a kill between the two leaves zeros.
func TestAUserOutlivesAnErasingThatWasCutShort(t *testing.T) {
	dir := t.TempDir()
	visit := func() (path string, saved []byte) {
		gateway := newClient(t, func(cfg *lanternpost.Config) { cfg.StateDir = dir })
		dialEcho(t, testkit.Must(gateway.NewUser("ann")))
		_ = gateway.Close()
		path = testkit.Must(filepath.Glob(filepath.Join(dir, "users", "[^.]*")))[0]
		return path, testkit.Must(os.ReadFile(path))
	}
	path, saved := visit()
	testkit.Must(0, os.WriteFile(path, make([]byte, len(saved)), 0o600))
	if _, saved := visit(); saved[0] == 0 {
		t.Error("the new entries were not saved")
	}
}

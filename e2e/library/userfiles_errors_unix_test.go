//go:build unix

package library_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// A link to itself stands for what the disk cannot read, since permissions do not stop root.
func TestUsersFilesThatCannotBeReadAreNotPassedOver(t *testing.T) {
	ann := sha256.Sum256([]byte("ann"))
	for _, name := range []string{"users", fmt.Sprintf("users/%x", ann[:16])} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		testkit.Must(0, os.MkdirAll(filepath.Dir(path), 0o700))
		testkit.Must(0, os.Symlink(path, path))
		gateway := newClient(t, func(cfg *lanternpost.Config) { cfg.StateDir = dir })
		if _, err := gateway.NewUser("ann"); err == nil {
			t.Errorf("although %s cannot be read, its user draws new entries", name)
		}
		_ = gateway.Close()
		if lanternpost.EraseState(dir) == nil {
			t.Errorf("%s counts as erased", name)
		}
	}
}

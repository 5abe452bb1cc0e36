package raftlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/testkit"
)

func TestALogThatOpensAndCannotBeReadIsDamaged(t *testing.T) {
	dir := t.TempDir()
	testkit.Must(0, os.Mkdir(filepath.Join(dir, Name), 0o700))
	if _, err := Read(vfs.Default, dir); !errors.Is(err, ErrDamaged) {
		t.Errorf("reading gave %v", err)
	}
}

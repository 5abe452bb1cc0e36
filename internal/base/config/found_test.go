//go:build unix

package config

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAllThatLeadsToAFoundFileIsSynced(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	in := func(name string) string { return filepath.Join(dir, name) }
	if err := errors.Join(err, WriteNew(in("disk/state/log/votes"), nil, 0o600), MakeDir(in("folder")),
		os.Symlink("../disk/state", in("folder/state")), os.Symlink("loop", in("disk/state/loop")), syscall.Mkfifo(in("pipe"), 0o600)); err != nil {
		t.Fatal(err)
	}
	paths := append(Tree(in("folder/state")), "", in("missing"), in("pipe"))
	for _, name := range []string{"disk/state/log/votes", "disk/state/log", "disk/state", "disk", "folder", "."} {
		if !withParents(paths)[in(name)] {
			t.Errorf("%s is left out", name)
		}
	}
	if err := SyncFound(paths...); err != nil {
		t.Error(err)
	}
}

//go:build unix

package config

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestARewrittenFileKeepsItsModeItsOwnerAndALinkToIt(t *testing.T) {
	dir, owner := t.TempDir(), os.Getuid()
	path, link := filepath.Join(dir, "file"), filepath.Join(dir, "link")
	if err := errors.Join(WriteAtomic(path, []byte("old"), 0o640), os.Symlink(path, link)); err != nil {
		t.Fatal(err)
	}
	if os.Chown(path, owner+1, -1) == nil { // only root may
		owner++
	}
	if err := Rewrite(link, []byte("new")); err != nil {
		t.Fatal(err)
	}
	text, _ := ReadText(path)
	if info, err := os.Stat(path); err != nil || text != "new" || info.Mode() != 0o640 || int(info.Sys().(*syscall.Stat_t).Uid) != owner {
		t.Errorf("got %q in %+v, %v", text, info, err)
	}
}

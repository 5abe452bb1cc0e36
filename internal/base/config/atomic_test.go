package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAWriteRemovesWhatACrashLeft(t *testing.T) {
	dir := t.TempDir()
	path, long := filepath.Join(dir, "keys"), time.Now().Add(-time.Hour)
	abandon := func() (left string) { // a write that gets no further than its temporary file
		_ = place(path, strings.NewReader("secret"), 0o600, func(temporary, _ string) error {
			left = temporary
			return os.Rename(temporary, path)
		})
		if err := os.Rename(path, left); err != nil {
			t.Fatal(err)
		}
		return left
	}
	crashed, running, editors := abandon(), abandon(), filepath.Join(dir, ".keys.swp")
	if err := errors.Join(os.WriteFile(editors, nil, 0o600), os.Chtimes(editors, long, long), os.Chtimes(crashed, long, long),
		WriteAtomic(path, []byte("new"), 0o600)); err != nil {
		t.Fatal(err)
	}
	for name, kept := range map[string]bool{crashed: false, running: true, editors: true} {
		if _, err := os.Stat(name); (err == nil) != kept {
			t.Errorf("%s: %v", filepath.Base(name), err)
		}
	}
}

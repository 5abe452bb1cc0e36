package config

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// vanishing removes the file that it is written to, as a process does that takes it for a leftover.
type vanishing struct{}

func (vanishing) WriteTo(w io.Writer) (int64, error) { return 0, os.Remove(w.(*os.File).Name()) }

func TestANewFileThatCannotBePlacedLeavesItsNameFree(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	if err := placeNew(path, vanishing{}, 0o600); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("placing a file that has gone gave %v", err)
	}
	if err := WriteNew(path, []byte("key"), 0o600); err != nil {
		t.Error(err)
	}
}

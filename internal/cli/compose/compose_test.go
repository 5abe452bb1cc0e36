package compose

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAFileThatChangesIsNotSent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "growing")
	testkit.Must(0, os.WriteFile(path, []byte("start"), 0o600))
	files := testkit.Must(OpenFiles([]string{path, path}))
	defer CloseFiles(files)
	testkit.Must(0, os.WriteFile(path, []byte("start and more"), 0o600))
	if _, err := files[0].ReadAt(make([]byte, 5), 0); err == nil || len(files) != 1 {
		t.Errorf("%d files, and a read gave %v", len(files), err)
	}
}

func TestALineThatATerminalMayHaveCutIsRefused(t *testing.T) {
	if checkTyped([]byte(strings.Repeat("a short line\n", 1000))) != nil || checkTyped([]byte("one\n"+strings.Repeat("x", 4095)+"\ntwo")) == nil {
		t.Error("only a line that fills the terminal's buffer is to be refused")
	}
}

//go:build unix

package conversation

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

// A descriptor that stays open shows what the file system is left with when a version is replaced.
func TestNoEarlierVersionIsLeftUnwritten(t *testing.T) {
	for name, replace := range map[string]func(*File) error{
		"send": func(f *File) error { return f.Update(func(c *Conversation) { c.State.Saved.Number++ }) },
		"lock": func(f *File) error { return f.SetKey(NewKey("five random words go here")) },
	} {
		path := filepath.Join(t.TempDir(), "conversation.toml")
		file := testkit.Must(Create(path, newState(), nil))
		held := testkit.Must(os.Open(path))
		testkit.Must(0, replace(file))
		if left := testkit.Must(io.ReadAll(held)); len(bytes.Trim(left, "\x00")) > 0 {
			t.Errorf("after %s, the blocks of the version before hold %q", name, left)
		}
		_ = held.Close()
	}
}

package config

import (
	"path/filepath"
	"testing"
)

func TestAFolderThatCannotBeListedDoesNotPassForEmpty(t *testing.T) {
	path := filepath.Join(t.TempDir(), "unplugged", "file")
	if _, err := Notes(path); err == nil || WipeLeftovers(path) == nil {
		t.Error("it has no notes, or no leftovers")
	}
}

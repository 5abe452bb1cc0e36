package authority

import (
	"slices"
	"testing"

	"lanternpost/internal/base/keys"
)

func TestEachKeyAndFolderHasNotesOfItsOwn(t *testing.T) {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	one, other := Config{StateDir: t.TempDir()}, Config{StateDir: t.TempDir()}
	all := slices.Concat(one.NotePaths(keys.ID{1}), one.NotePaths(keys.ID{2}), other.NotePaths(keys.ID{1}))
	if !slices.Equal(one.NotePaths(keys.ID{1}), all[:2]) || len(slices.Compact(slices.Sorted(slices.Values(all)))) != 6 {
		t.Errorf("the notes are %q", all)
	}
}

//go:build unix

package authority

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/testkit"
)

func TestAChangedCharterStaysReadableToTheAuthority(t *testing.T) {
	dir := foundOne(t).Dir
	path := filepath.Join(dir, CharterFile)
	check(t, os.Chmod(path, 0o640))
	check(t, ChangeCharter(t.Context(), dir, func(old *Charter) (Charter, error) { return *old, nil }))
	if mode := testkit.Must(os.Stat(path)).Mode().Perm(); mode != 0o640 {
		t.Errorf("its mode is now %v", mode)
	}
}

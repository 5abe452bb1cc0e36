//go:build unix

package inbox

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOtherUsersCannotEnterAStoreOnADiskOfItsOwn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(Init(dir, InitOptions{Address: "inbox.test:1"}))
	disk := filepath.Join(dir, storeDir)
	check(os.Chmod(disk, 0o755))
	check(must(Open(t.Context(), settingsIn(dir))).Close())
	if mode := must(os.Stat(disk)).Mode().Perm(); mode != 0o750 {
		t.Errorf("its top has the mode %v", mode)
	}
}

package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/lab/testkit"
)

// checkMove has the service read, something happen, and every database be dumped and restored.
func checkMove(t *testing.T, running func(*twoFolders), stopped func(*twoFolders)) {
	f := newTwoFolders(t)
	f.service.send(sourceIn(0, 0), []byte("a"))
	f.service.send(sourceIn(1, 0), []byte("b"))
	_, cursor := f.service.serve(0)
	running(f)
	f.restart(func() {
		f.dbs[0].dump()()
		f.dbs[1].dump()()
		stopped(f)
	})
	if texts, _ := f.service.serve(cursor); len(texts) > 0 {
		t.Errorf("the service got %q again", texts)
	}
}

func TestAMoveRepeatsNothingIfAnotherProcessRestartedSinceTheLastRead(t *testing.T) {
	checkMove(t, func(f *twoFolders) {
		testkit.Must(0, f.spare.Close())
		f.spare = startWithLedger(t, []kv.DB{f.dbs[0], f.dbs[1]}, filepath.Join(f.dir, "spare"), f.now.Add(2*time.Minute))
		f.spare.status()
	}, func(*twoFolders) {})
}

func TestAMoveRepeatsNothingIfTheFoldersPermissionsAreSetAgain(t *testing.T) {
	var folder unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, t.TempDir(), 0, unix.STATX_BTIME, &folder) != nil || folder.Mask&unix.STATX_BTIME == 0 || folder.Btime.Sec == 0 {
		t.Skip("this file system does not record births")
	}
	checkMove(t, func(*twoFolders) {}, func(f *twoFolders) {
		time.Sleep(20 * time.Millisecond) // files' times have ticks
		testkit.Must(0, os.Chmod(filepath.Join(f.dir, "service"), 0o600))
	})
}

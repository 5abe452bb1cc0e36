package conversation

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"lanternpost/internal/testkit"
)

// smallDisk returns a folder with room for a megabyte, which only the calling goroutine sees.
func smallDisk(t *testing.T) string {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	dir := t.TempDir()
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("it needs a mount namespace: %v", err)
	}
	testkit.Must(0, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	testkit.Must(0, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1m"))
	t.Cleanup(func() { testkit.Must(0, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	return dir
}

func TestALetterIsKnownAgainAndCancelledWithoutRoom(t *testing.T) {
	dir, text := smallDisk(t), make([]byte, 600_000)
	file := testkit.Must(Create(filepath.Join(dir, "c"), newState(), nil))
	id := testkit.Must(file.Queue(nil, "key", text, nil))
	if again, err := file.Queue(nil, "key", text, nil); again != id || err != nil {
		t.Errorf("the same letter: %v", err)
	}
	if _, err := file.Queue(nil, "other", text, nil); !errors.Is(err, syscall.ENOSPC) || len(file.Queued()) != 1 {
		t.Errorf("another letter: %v", err)
	}
	_ = os.WriteFile(filepath.Join(dir, "filler"), text, 0o600) // as much as fits
	if found, err := file.Cancel(id); !found || err != nil || file.Queued() != nil {
		t.Errorf("cancelling: %v", err)
	}
}

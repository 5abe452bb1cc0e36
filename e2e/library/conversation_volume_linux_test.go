package library_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"lanternpost"
	"lanternpost/internal/testkit"
)

func TestNoConversationBeginsUnderAVolumeThatIsOut(t *testing.T) {
	t.Parallel()
	p, volume, state := newPost(t), t.TempDir(), t.TempDir()
	p.client = newClient(t, func(cfg *lanternpost.Config) { cfg.StateDir = state })
	runtime.LockOSThread() // for good, so that the thread and its mounts end with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNS); err != nil {
		t.Skipf("it needs a mount namespace: %v", err)
	}
	testkit.Must(0, errors.Join(syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""), syscall.Mount("tmpfs", volume, "tmpfs", 0, "")))
	for _, name := range []string{"first.toml", "tips/second.toml"} {
		p.cfg.Path = filepath.Join(volume, name)
		testkit.Must(0, p.open().Close())
	}
	testkit.Must(0, syscall.Unmount(volume, 0))

	if _, err := p.client.OpenConversation(p.cfg); err == nil || !strings.Contains(err.Error(), "not mounted") {
		t.Errorf("opening gave %v", err)
	}
	if left := testkit.Must(os.ReadDir(volume)); len(left) > 0 {
		t.Errorf("the mount point has %v", left)
	}
	testkit.Must(0, errors.Join(p.client.Close(), lanternpost.EraseState(state)))
	if left := testkit.Must(os.ReadDir(state)); len(left) > 0 {
		t.Errorf("the state folder keeps %v", left)
	}
}

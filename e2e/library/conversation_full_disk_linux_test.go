package library_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"lanternpost"
	"lanternpost/internal/testkit"
)

// smallDisk returns a folder with room for some bytes. That needs a mount namespace, so it first runs the test again in one, and then returns "".
func smallDisk(t *testing.T, size int) string {
	const inside = "LANTERNPOST_TEST_MOUNTS"
	if os.Getenv(inside) != "" {
		dir := t.TempDir()
		testkit.Must(0, syscall.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprint("mode=700,size=", size)))
		t.Cleanup(func() { testkit.Must(0, syscall.Unmount(dir, syscall.MNT_DETACH)) })
		return dir
	}
	t.Parallel()
	again := exec.CommandContext(t.Context(), testkit.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	again.Env, again.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if output, err := again.CombinedOutput(); errors.Is(err, syscall.EPERM) {
		t.Skipf("it needs a mount namespace: %v", err)
	} else if err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
	return ""
}

func TestASealedFileThatDoesNotFitTwiceGivesItsRoomBack(t *testing.T) {
	disk := smallDisk(t, 4<<20)
	if disk == "" {
		return
	}
	a, film := answer(newSealedPost(t)), strings.Repeat("x", 3<<20)
	testkit.Must(0, a.threadOf(bob).ReplyFile(t.Context(), "film", "film", strings.NewReader(film)))
	onDisk := lanternpost.ReceiveOptions{Has: lanternpost.CannotTell, Into: disk}
	err := a.open().Receive(testkit.Context(t), onDisk, func(lanternpost.Received) error { return nil })
	if left := testkit.Must(os.ReadDir(disk)); !errors.Is(err, syscall.ENOSPC) || len(left) > 0 {
		t.Fatalf("it gave %v, and left %v", err, left)
	}
	if given := a.receive(a.into); len(given) != 1 || string(testkit.Must(os.ReadFile(given[0].Path))) != film {
		t.Errorf("a disk with room got %d replies, and not the file", len(given))
	}
}

func TestAnUploadStopsForARevokedKeyAlthoughTheDiskIsFull(t *testing.T) {
	const diskBytes = 48 << 20
	disk := smallDisk(t, diskBytes)
	if disk == "" {
		return
	}
	p, e, film := newPost(t), newEditor(), filepath.Join(t.TempDir(), "film")
	testkit.Must(0, os.WriteFile(film, make([]byte, diskBytes*2/3), 0o600))
	p.cfg.Path = filepath.Join(disk, "conversation.toml")
	p.invite(e.sign(time.Hour, alice, bob))
	revoke := sync.OnceFunc(func() {
		_ = os.WriteFile(filepath.Join(disk, "filler"), make([]byte, diskBytes), 0o600) // as much as fits
		p.publish(e.sign(time.Hour, alice))
	})
	p.cfg.OnProgress = func(progress lanternpost.Progress) {
		if progress.Done > 0 {
			revoke()
		}
	}
	talk := p.open()
	err := talk.Send(testkit.Context(t), lanternpost.Letter{Key: "film", Files: []lanternpost.Enclosure{{Path: film}}}, nil)
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("the full disk has gone unnoticed: %v", err)
	}
	testkit.Must(0, os.Remove(filepath.Join(disk, "filler")))
	p.expectTips(bob)
}

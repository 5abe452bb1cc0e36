package embedded

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/testkit"
)

// troubledDisk always claims to have space. Its hook hears of each call, and may fail it.
type troubledDisk struct {
	roomyDisk
	hook func(op, name string, size int64) error
}

func openTroubled(hook func(op, name string, size int64) error) kv.DB {
	return testkit.Must(Open(troubledDisk{roomyDisk{vfs.NewMem()}, hook}, "", 10<<20, slog.New(slog.DiscardHandler)))
}

func (d troubledDisk) call(op, name string, size int64) error {
	if err := d.hook(op, name, size); err != nil {
		return &fs.PathError{Op: op, Path: name, Err: err}
	}
	return nil
}

func (d troubledDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.call("create", name, 0); err != nil {
		return nil, err
	}
	file, err := d.FS.Create(name, category)
	return troubledFile{file, d, name}, err
}

func (d troubledDisk) Remove(name string) error {
	return errors.Join(d.call("remove", name, 0), d.FS.Remove(name))
}

type troubledFile struct {
	vfs.File
	disk troubledDisk
	name string
}

func (f troubledFile) Write(p []byte) (int, error) {
	if err := f.disk.call("write", f.name, int64(len(p))); err != nil {
		n, _ := f.File.Write(p[:len(p)/2])
		return n, err
	}
	return f.File.Write(p)
}

func (f troubledFile) SyncData() error { return f.disk.call("sync", f.name, 0) }

func (f troubledFile) Preallocate(_, size int64) error { return f.disk.call("allocate", f.name, size) }

func TestADiskThatFillsDuringAWriteEndsNothing(t *testing.T) {
	for _, fills := range []func(op, name string) bool{
		func(op, name string) bool { return op == "write" && isLog(name) },
		func(op, name string) bool { return op == "create" && isLog(name) },
		func(op, name string) bool { return op == "write" && isManifest(name) },
	} {
		var full atomic.Bool
		db := openTroubled(func(op, name string, _ int64) error {
			if op == "remove" && strings.HasPrefix(name, "BALLAST") {
				full.Store(false)
			} else if full.Load() && fills(op, name) {
				return syscall.ENOSPC
			}
			return nil
		})
		full.Store(true)
		testkit.Must(0, errors.Join(change(t, db, 0, true), db.Reclaim(t.Context())))
		if full.Load() || !bytes.Equal(testkit.Must(db.Get(t.Context(), blobKey(0, 0)))[0], blobContent) {
			t.Error("the write did not meet the full disk, or was spoilt by it")
		}
		testkit.Must(0, db.Close())
	}
}

func TestCommitsAreRefusedWhileNoTableFits(t *testing.T) {
	var full atomic.Bool
	db := openTroubled(func(op, name string, _ int64) error {
		if full.Load() && op == "write" && isTable(name) {
			return syscall.ENOSPC
		}
		return nil
	})
	defer db.Close()
	full.Store(true)
	testkit.Must(0, change(t, db, 0, true))
	testkit.Must(db.(*database).db.AsyncFlush())
	testkit.Eventually(t, "a refusal", func() bool { return errors.Is(put(t, db, "m", []byte{1}), kv.ErrFull) })
	full.Store(false)
	testkit.Eventually(t, "a commit", func() bool { return put(t, db, "m", []byte{1}) == nil })
}

func TestAFailedTableEndsTheProcess(t *testing.T) {
	const variable = "LANTERNPOST_TEST_FAILING_CALL"
	if failing := os.Getenv(variable); failing != "" {
		db := openTroubled(func(op, name string, _ int64) error {
			if op == failing && isTable(name) {
				return syscall.EIO
			}
			return nil
		})
		t.Fatal(change(t, db, 0, true), db.Reclaim(testkit.Context(t)))
	}
	for _, failing := range []string{"write", "sync"} {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"="+failing)
		if output, _ := child.CombinedOutput(); !bytes.Contains(output, []byte("panic: the store's disk has failed")) {
			t.Errorf("after a failed %s: %s", failing, output)
		}
	}
}

func TestLogsTakeOnlyTheSpaceThatTheyUse(t *testing.T) {
	disk := troubledDisk{roomyDisk{vfs.Default}, func(op, name string, size int64) error { // Pebble allocates only in real files
		if op == "allocate" && isLog(name) {
			t.Errorf("%s holds %d bytes ahead", name, size)
		}
		return nil
	}}
	db := testkit.Must(Open(disk, t.TempDir(), MaxMemory, slog.New(slog.DiscardHandler)))
	testkit.Must(0, errors.Join(change(t, db, 0, true), db.Close()))
}

package testkit

import (
	"os"
	"syscall"
	"testing"
)

// QuietDir is t.TempDir for a test that must have the machine to itself. Other packages' tests run beside
// it all the same, and their syncs queue at the one disk, so this folder is in memory if there is room.
// LANTERNPOST_TEST_ALONE says that none do, and keeps it on the disk.
func QuietDir(t testing.TB) string {
	const memory, room = "/dev/shm", 4 << 30
	var stat syscall.Statfs_t
	if os.Getenv("LANTERNPOST_TEST_ALONE") != "" || syscall.Statfs(memory, &stat) != nil || stat.Bavail*uint64(stat.Bsize) < room {
		return t.TempDir()
	}
	dir := Must(os.MkdirTemp(memory, "lanternpost-test-")) //nolint:usetesting // that one is on the disk
	t.Cleanup(func() { Must(0, os.RemoveAll(dir)) })
	return dir
}

package proof

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// MemoryDir makes a folder of this user's own that outlasts a process, but that no backup or snapshot of a disk contains.
func MemoryDir(name string) (string, error) {
	systemds, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	dir := filepath.Join(cmp.Or(systemds, "/dev/shm"), name)
	if err := os.Mkdir(dir, 0o700); err == nil {
		return dir, nil
	} else if !errors.Is(err, fs.ErrExist) {
		return dir, fmt.Errorf("set RUNTIME_DIRECTORY to a folder on a tmpfs that this user can write to: %w", err)
	}
	found, err := os.Lstat(dir)
	if err == nil && (!found.IsDir() || int(found.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		err = fmt.Errorf("%s belongs to another user: delete it", dir)
	}
	return dir, err
}

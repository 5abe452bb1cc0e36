//go:build unix

package config

import (
	"os"
	"syscall"
)

// holdEarlier keeps hold of the file at path, which is about to be replaced. release
// overwrites it, unless it still has a name, as after a failed write or in a backup of hard links.
func holdEarlier(path string) (release func()) {
	earlier, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return func() {}
	}
	return func() {
		if info, err := earlier.Stat(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
			overwrite(earlier, info.Size())
		}
		_ = earlier.Close()
	}
}

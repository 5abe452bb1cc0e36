//go:build unix

package config

import (
	"io/fs"
	"os"
	"syscall"
)

func copyOwner(path string, from fs.FileInfo) error {
	owner := from.Sys().(*syscall.Stat_t)
	return os.Lchown(path, int(owner.Uid), int(owner.Gid))
}

// hasMoreNames reports whether a file has more hard links than that, as in a backup.
func hasMoreNames(info fs.FileInfo, than int) bool {
	return int(info.Sys().(*syscall.Stat_t).Nlink) > than
}

// holdOpen keeps hold of a file that is about to be replaced, even where hard links do not work.
func holdOpen(path string) (*os.File, error) { return openToOverwrite(path) }

// AreOnTwoDisks reports whether both paths exist, on different file systems.
func AreOnTwoDisks(a, b string) bool {
	var one, other syscall.Stat_t
	return syscall.Stat(a, &one) == nil && syscall.Stat(b, &other) == nil && one.Dev != other.Dev
}

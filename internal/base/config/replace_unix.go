//go:build unix

package config

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

func copyOwner(path string, from fs.FileInfo) error {
	owner := from.Sys().(*syscall.Stat_t)
	return os.Lchown(path, int(owner.Uid), int(owner.Gid))
}

// holdEarlier keeps hold of the file at path, which is about to be replaced. release
// overwrites it, unless it still has a name, as after a failed write or in a backup of hard links.
func holdEarlier(path string) (release func() error, _ error) {
	earlier, err := openToOverwrite(path)
	if earlier == nil {
		return func() error { return nil }, err
	}
	return func() error {
		info, err := earlier.Stat()
		if err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
			err = overwrite(earlier)
		}
		return errors.Join(err, earlier.Close())
	}, nil
}

//go:build unix

package proof

import (
	"os"
	"syscall"
)

func identifyByInode(path string) (identity, error) {
	found, err := os.Stat(path)
	if err != nil {
		return identity{}, err
	}
	return identity{inode: uint64(found.Sys().(*syscall.Stat_t).Ino)}, nil //nolint:unconvert // some systems have 32 bits
}

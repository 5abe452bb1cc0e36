//go:build unix && !linux

package proof

import (
	"os"
	"syscall"
)

// identify leaves out the birth time, which a copy can keep on these systems.
func identify(path string) (identity, error) {
	found, err := os.Stat(path)
	if err != nil {
		return identity{}, err
	}
	return identity{inode: uint64(found.Sys().(*syscall.Stat_t).Ino)}, nil
}

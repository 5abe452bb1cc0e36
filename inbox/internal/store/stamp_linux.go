package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// stampOf returns a file's inode and the time of its last change, which no program can set, or nil.
func stampOf(path string) []byte {
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return nil
	}
	return fmt.Appendln(nil, file.Ino, file.Ctim.Nano(), file.Size)
}

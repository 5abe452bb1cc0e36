package store

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// stampOf returns a file's inode, its time of writing, and a time that no program can set, or nil. That is its
// birth, which outlasts a change of owner or mode, or else its last change.
func stampOf(path string) []byte {
	var file unix.Stat_t
	if unix.Stat(path, &file) != nil {
		return nil
	}
	var more unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &more) == nil && more.Mask&unix.STATX_BTIME != 0 && more.Btime.Sec != 0 {
		return fmt.Appendln(nil, file.Ino, file.Mtim.Nano(), file.Size, more.Btime.Sec, more.Btime.Nsec)
	}
	return fmt.Appendln(nil, file.Ino, file.Ctim.Nano(), file.Size)
}

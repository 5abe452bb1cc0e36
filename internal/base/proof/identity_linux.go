package proof

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func identify(path string) (identity, error) {
	var found unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &found); err != nil {
		return identity{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	} else if found.Mask&unix.STATX_BTIME == 0 {
		return identity{inode: found.Ino}, nil
	}
	return identity{found.Ino, found.Btime.Sec*1e9 + int64(found.Btime.Nsec)}, nil
}

package proof

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

func identify(path string) (identity, error) {
	var found unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &found)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) { // Linux before 4.11, or an old container's filter
		return identifyByInode(path)
	} else if err != nil {
		return identity{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	} else if found.Mask&unix.STATX_BTIME == 0 {
		return identity{inode: found.Ino}, nil
	}
	return identity{found.Ino, found.Btime.Sec*1e9 + int64(found.Btime.Nsec)}, nil
}

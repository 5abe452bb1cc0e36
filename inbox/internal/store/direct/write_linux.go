package direct

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// WriteAt writes whole blocks, to a file that nobody else is using. It goes through the cache where the disk demands that.
func WriteAt(file vfs.File, blocks []byte, offset int64) (err error) {
	if _, refused := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); refused == nil {
		_, err = file.WriteAt(blocks, offset)
		if _, unset := unix.FcntlInt(file.Fd(), unix.F_SETFL, 0); unset != nil || !errors.Is(err, unix.EINVAL) {
			return errors.Join(err, unset)
		}
	}
	_, err = file.WriteAt(blocks, offset)
	return err
}

package embedded

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// syncFound makes the database's files outlast a power cut. They may have just been copied in, and
// Pebble takes all that it finds for saved. It leaves the lock's file alone, since closing that would free the lock.
func syncFound(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if isTable(name) || isLog(name) || isManifest(name) || strings.HasPrefix(name, "OPTIONS-") || strings.HasPrefix(name, "marker.") {
			if err := syncAndClose(files.OpenReadWrite(files.PathJoin(dir, name), vfs.WriteCategoryUnspecified)); err != nil {
				return err
			}
		}
	}
	return syncAndClose(files.OpenDir(dir))
}

func syncAndClose(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

package embedded

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// RestoringName is a file that a restore keeps in the folder while it exchanges the others.
const RestoringName = "RESTORING"

// ErrRestoring refuses a folder that has that file.
var ErrRestoring = errors.New("a restore is under way or was interrupted, as the file " + RestoringName + " says; run its commands again, from \"Restoring\" in docs/backups.md")

// syncFound makes the database's files outlast a power cut. They may have just been copied in, and
// Pebble takes all that it finds for saved. It leaves the lock's file alone, since closing that would free the lock.
func syncFound(files vfs.FS, dir string) error {
	names, err := files.List(dir)
	if err != nil {
		return err
	} else if slices.Contains(names, RestoringName) {
		return ErrRestoring
	} else if slices.Contains(names, ReplicaFolder) {
		return errReplica
	}
	for _, name := range names {
		if isPebbles(name) || name == piecesName {
			if err := syncFile(files, files.PathJoin(dir, name)); err != nil {
				return err
			}
		}
	}
	return syncAndClose(files.OpenDir(dir))
}

// syncFile takes a read-only file too, as Pebble does, though Windows cannot sync one.
func syncFile(files vfs.FS, path string) error {
	if err := syncAndClose(files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)); !errors.Is(err, fs.ErrPermission) {
		return err
	} else if err := syncAndClose(files.Open(path)); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

func syncAndClose(file vfs.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func isPebbles(name string) bool {
	return isTable(name) || isLog(name) || isManifest(name) || isOptions(name) || strings.HasPrefix(name, "marker.")
}

func isOptions(name string) bool { return strings.HasPrefix(name, "OPTIONS-") }

// dropDamagedOptions removes a file of options that Pebble would refuse. It holds no data, and opening writes a new one.
func dropDamagedOptions(files vfs.FS, dir string, options *pebble.Options) error {
	names, err := files.List(dir)
	options = options.Clone()
	options.EnsureDefaults()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !isOptions(name) }) {
		path := files.PathJoin(dir, name)
		file, openErr := files.Open(path)
		if openErr != nil {
			return openErr
		}
		text, readErr := io.ReadAll(file)
		if cmp.Or(readErr, file.Close(), options.CheckCompatibility(dir, string(text))) != nil {
			err = errors.Join(err, files.Remove(path))
		}
	}
	return err
}

package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
)

// SyncFound makes files and folders that another program may just have copied in outlast a power cut,
// with the names and links that lead to them. It passes over what is missing, or cannot be synced by this user.
func SyncFound(paths ...string) error {
	for path := range withParents(paths) {
		if err := syncFound(path); err != nil && !isUnsyncable(err) {
			return err
		}
	}
	return nil
}

// Tree returns a folder's path and those of all that can be listed within it.
func Tree(dir string) (paths []string) {
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error {
		paths = append(paths, filepath.Join(dir, name))
		return nil
	})
	return paths
}

// withParents adds where links lead, and every folder above either end.
func withParents(paths []string) map[string]bool {
	all := map[string]bool{}
	for _, path := range paths {
		target, _ := filepath.EvalSymlinks(path) // whatever is wrong shows at its use
		for _, name := range []string{path, target} {
			if name == "" {
				continue
			}
			for at, _ := filepath.Abs(name); at != "" && !all[at]; at = filepath.Dir(at) {
				all[at] = true
			}
		}
	}
	return all
}

func syncFound(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return nil //nolint:nilerr // whatever is wrong shows at its use
	} else if info.IsDir() {
		return SyncDir(path)
	} else if !info.Mode().IsRegular() {
		return nil
	}
	mode := os.O_RDONLY
	if runtime.GOOS == "windows" { // it syncs only what is open for writing
		mode = os.O_RDWR
	}
	file, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func isUnsyncable(err error) bool {
	kinds := []error{fs.ErrNotExist, fs.ErrPermission, errors.ErrUnsupported, syscall.EINVAL, syscall.EROFS}
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

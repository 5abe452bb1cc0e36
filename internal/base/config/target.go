package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const maxLinks = 40

// Target returns the file that path names, which is another if it is a symbolic link. The file need not exist.
// The folder that a link leads to must, since it may be on a volume that is not mounted.
func Target(path string) (string, error) {
	for range maxLinks {
		if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSymlink {
			return path, nil // whatever is wrong shows at its use
		}
		next, err := os.Readlink(path)
		if err != nil {
			return "", err
		}
		if here, _ := filepath.Split(path); !filepath.IsAbs(next) {
			next = here + next // Join would strike out a ".." without following the links before it
		}
		folder, name := filepath.Split(next)
		if folder, err = filepath.EvalSymlinks(folder + "."); err != nil {
			return "", fmt.Errorf("%s is a link to %s, whose folder is not there: %v", path, next, err) //nolint:errorlint // it must not pass for a missing file
		}
		path = filepath.Join(folder, name)
	}
	return "", fmt.Errorf("%s: too many links", path)
}

// IsMissing reports whether it is certain that path leads to no file.
func IsMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

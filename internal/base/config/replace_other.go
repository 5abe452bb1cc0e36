//go:build !unix

package config

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
)

// holdEarlier keeps hold of the file at path, which is about to be replaced, and release
// overwrites it. Windows cannot replace an open file, so it is held by a second name.
func holdEarlier(path string) (release func() error, _ error) {
	earlier := filepath.Join(filepath.Dir(path), hiddenPrefix(path)+rand.Text()+unfinished)
	_ = os.Link(path, earlier)
	return func() error { return wipeLeftover(earlier, path) }, nil
}

// copyOwner has nothing to do where a new file takes its folder's rights.
func copyOwner(string, fs.FileInfo) error { return nil }

//go:build !linux

package proof

import (
	"os"
	"path/filepath"
)

// MemoryDir makes a folder among the user's caches, which backups leave out. These systems have none in memory.
func MemoryDir(name string) (string, error) {
	caches, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	dir := filepath.Join(caches, "lanternpost", name)
	return dir, os.MkdirAll(dir, 0o700)
}

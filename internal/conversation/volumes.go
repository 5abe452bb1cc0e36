package conversation

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost/internal/base/config"
)

// mostVolumes is how many mount points are remembered.
const mostVolumes = 16

// Volumes is the path of a file that has digests of the mount points under which conversations have been found, or "" if there is to be none.
// Nothing else tells the mount point of a volume that is out from an empty folder. It has nothing of a path within a volume.
type Volumes string

func digestOfMountPoint(folder string) string {
	return fmt.Sprintf("%.4x", sha256.Sum256([]byte(folder)))
}

func (v Volumes) digests() []string {
	text, _ := os.ReadFile(string(v)) // there is usually none
	return strings.Fields(string(text))
}

// foldersAbove returns those that hold a file or would, without links, from its own up to just below the root.
func foldersAbove(path string) (folders []string) {
	path, _ = config.Target(path) // opening the file says why it has failed
	path, _ = filepath.Abs(path)
	for folder := filepath.Dir(path); folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if real, err := filepath.EvalSymlinks(folder); err == nil {
			folder = real
		}
		folders = append(folders, folder)
	}
	return folders
}

func isMountPoint(folder string) bool { return config.AreOnTwoDisks(folder, filepath.Dir(folder)) }

// Note follows the opening of a conversation. It notes no volume that holds its own file too.
func (v Volumes) Note(ctx context.Context, path string) error {
	if v == "" {
		return nil
	}
	folders := foldersAbove(path)
	top := slices.IndexFunc(folders, isMountPoint)
	if top < 0 || slices.Contains(foldersAbove(string(v)), folders[top]) || slices.Contains(v.digests(), digestOfMountPoint(folders[top])) {
		return nil
	}
	return config.UpdateSecretUntil(ctx, string(v), func(old []byte) ([]byte, error) {
		all := append(strings.Fields(string(old)), digestOfMountPoint(folders[top]))
		return []byte(strings.Join(all[max(0, len(all)-mostVolumes):], "\n") + "\n"), nil
	})
}

// CheckMounted precedes the making of a conversation.
func (v Volumes) CheckMounted(path string) error {
	known := v.digests()
	if len(known) == 0 {
		return nil
	}
	for _, folder := range foldersAbove(path) {
		if slices.Contains(known, digestOfMountPoint(folder)) && !isMountPoint(folder) {
			return fmt.Errorf("the volume at %s is not mounted, so no conversation was begun: mount it, or if it is gone for good, remove %s", folder, v)
		}
	}
	return nil
}

package inbox

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost/internal/base/config"
)

// mountedFile is in the folder if the embedded store was last seen at the top of a file system of its own.
const mountedFile = "store.mounted"

// checkMounted refuses to begin a store where the last one's disk belongs. Mounting that would hide all that had been saved meanwhile.
func (c Config) checkMounted(dir string) error {
	path := filepath.Join(c.Dir, mountedFile)
	_, err := os.Stat(path)
	switch wasMounted, mounted := err == nil, isMountPoint(dir); {
	case mounted && !wasMounted:
		_ = config.WriteAtomic(path, nil, 0o600) // a full disk must not keep it from starting
	case wasMounted && !mounted:
		files, _ := os.ReadDir(dir)
		if !slices.ContainsFunc(files, func(file os.DirEntry) bool { return strings.HasPrefix(file.Name(), "MANIFEST-") }) {
			return fmt.Errorf("the disk of %s is not mounted; mount it, or delete %s to begin an empty store without it", dir, path)
		}
		_ = os.Remove(path) // the store has been moved off that disk
	}
	return nil
}

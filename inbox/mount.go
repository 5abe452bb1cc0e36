package inbox

import (
	"fmt"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
)

// mountedFile is in the folder if the embedded store was last seen at the top of a file system of its own.
const mountedFile = "store.mounted"

// checkMounted refuses what lies beneath the store's disk, be it an empty folder or an older store.
// Mounting the disk would hide all that had been saved meanwhile.
func (c Config) checkMounted(dir string) error {
	path := filepath.Join(c.Dir, mountedFile)
	_, err := os.Stat(path)
	switch wasMounted, mounted := err == nil, isMountPoint(dir); {
	case mounted && !wasMounted:
		_ = config.WriteAtomic(path, nil, 0o600) // a full disk must not keep it from starting
	case wasMounted && !mounted:
		return fmt.Errorf("the disk of %s is not mounted; mount it, or delete %s if the store no longer has a disk of its own", dir, path)
	}
	return nil
}

package inbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"lanternpost/internal/base/config"
)

// mountedFile is in the folder if the embedded store was last seen on a file system of its own.
// It says how many folders below the top of that the store was. An empty one means none.
const mountedFile = "store.mounted"

// checkMounted refuses what lies beneath the store's disk, be it an empty folder or an older store.
// Mounting the disk would hide all that had been saved meanwhile. What lies beneath is further from the top of its file system.
func (c Config) checkMounted(dir string) error {
	if target, err := os.Readlink(dir); err == nil {
		if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s is a link to %s, which is not there; mount its disk", dir, target)
		}
	}
	path := filepath.Join(c.Dir, mountedFile)
	text, err := config.ReadText(path)
	noted, _ := strconv.Atoi(strings.TrimSpace(text))
	depth, mounted := depthOnOwnDisk(dir, c.Dir)
	if !errors.Is(err, fs.ErrNotExist) && (!mounted || depth > noted) {
		return fmt.Errorf("the disk of %s is not mounted; mount it, or delete %s if you have moved the store", dir, path)
	} else if mounted {
		_ = c.keepLine(mountedFile, depth) // a full disk must not keep it from starting
	}
	return nil
}

package inbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"lanternpost/internal/base/crypt"
	"lanternpost/internal/base/keys"
)

// tokenDir returns a peer's folder in memory, by which a process that restarts knows that its disk is current.
// It is in $RUNTIME_DIRECTORY, which must be a tmpfs, or else in /dev/shm. After a reboot, each replica waits for both others instead.
func (c Config) tokenDir(key *keys.Identity, place int) (string, error) {
	if c.withoutTokens {
		return "", nil
	}
	systemds, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	name := crypt.Secret(key.Ed25519().Seed()).Derive("lanternpost token folder 1")
	dir := filepath.Join(cmp.Or(systemds, "/dev/shm"), fmt.Sprintf("lanternpost-%x-%d", name[:8], place+1))
	if err := os.Mkdir(dir, 0o700); !errors.Is(err, fs.ErrExist) {
		return dir, err
	}
	found, err := os.Lstat(dir)
	if err == nil && (!found.IsDir() || int(found.Sys().(*syscall.Stat_t).Uid) != os.Geteuid()) {
		err = fmt.Errorf("%s belongs to another user: delete it", dir)
	}
	return dir, err
}

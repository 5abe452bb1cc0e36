package lanternpost

import (
	"errors"
	"path/filepath"

	"lanternpost/internal/base/config"
)

// What a client keeps in its StateDir.
const (
	consensusFile = "consensus" // the tracker's
	entryFile     = "entry"
	usersFolder   = "users"
)

// EraseState overwrites and removes all that clients have kept in a StateDir, and
// nothing else. Close them first. The next client there draws a new entry.
func EraseState(dir string) error {
	err := eraseUserFiles(filepath.Join(dir, usersFolder))
	for _, name := range []string{consensusFile, entryFile, usersFolder + saltSuffix} {
		err = errors.Join(err, config.Erase(filepath.Join(dir, name)))
	}
	return err
}

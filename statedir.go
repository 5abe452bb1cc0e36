package lanternpost

import (
	"errors"
	"fmt"
	"path/filepath"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/statedir"
	"lanternpost/internal/directory"
	"lanternpost/internal/directory/consensus"
)

// What a client keeps in its StateDir.
const (
	consensusFile = "consensus" // the tracker's
	entryFile     = "entry"
	volumesFile   = "volumes"
	usersFolder   = "users"
)

// openStateDir fills in the default StateDir, unless the app has chosen. release lets EraseState have that folder.
func (cfg *Config) openStateDir(authorities []consensus.Authority) (release func() error, err error) {
	if cfg.StateDir != "" || cfg.MemoryOnly {
		return func() error { return nil }, nil
	}
	var keys []string
	for _, authority := range authorities {
		keys = append(keys, authority.ID.String())
	}
	if cfg.StateDir, err = statedir.Default(keys, "", directory.SavedHandovers); err == nil {
		release, err = statedir.MarkInUse(cfg.StateDir)
	}
	if err != nil {
		return nil, fmt.Errorf("there is no default folder in which to keep the choice of entry, so set StateDir or MemoryOnly: %w", err)
	}
	return release, nil
}

// EraseState overwrites and removes all that clients have kept in a StateDir, and
// nothing else. Close them first. The next client there draws a new entry.
// An empty dir stands for the default folders of all networks.
func EraseState(dir string) error {
	if dir == "" {
		return statedir.EraseDefaults(EraseState)
	}
	err := eraseUserFiles(filepath.Join(dir, usersFolder))
	for _, name := range []string{consensusFile, entryFile, volumesFile, usersFolder + saltSuffix, statedir.BridgedFile} {
		err = errors.Join(err, config.Erase(filepath.Join(dir, name)))
	}
	return err
}

package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"lanternpost"
	"lanternpost/internal/base/config"
)

const (
	stateDirPrefix = "client-"
	// inUseFile is locked, shared, by every command that has the folder open.
	inUseFile = "in-use"
	// authoritiesFile lists the keys of a default folder's network.
	authoritiesFile = "authorities"
)

// stateRoot holds the default state folders.
func stateRoot() (string, error) {
	home, err := os.UserConfigDir()
	return filepath.Join(home, "lanternpost"), err
}

// defaultStateDirs lists those that exist.
func defaultStateDirs(root string) (dirs []string, _ error) {
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), stateDirPrefix) {
			dirs = append(dirs, filepath.Join(root, entry.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return dirs, err
}

// defaultStateDir has one folder for each network, so that every copy and every
// edition of its file leads to the same entry. It takes over a folder that was named
// after networkFile's path.
func defaultStateDir(authorities []lanternpost.Authority, networkFile string) (string, error) {
	root, err := stateRoot()
	if err != nil {
		return "", err
	}
	var keys []string
	for _, authority := range authorities {
		keys = append(keys, authority.Key)
	}
	slices.Sort(keys)
	list := strings.Join(keys, "\n") + "\n"
	named := func(input string, size int) string {
		digest := sha256.Sum256([]byte(input))
		return filepath.Join(root, fmt.Sprintf("%s%x", stateDirPrefix, digest[:size]))
	}
	dirs, err := defaultStateDirs(root)
	if err != nil {
		return "", err
	}
	dir := named(list, 8)
	if i := slices.IndexFunc(dirs, func(dir string) bool { return servesNetwork(dir, keys) }); i >= 0 {
		dir = dirs[i]
	} else if err := os.Rename(named(networkFile, 6), dir); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	return dir, config.WriteAtomic(filepath.Join(dir, authoritiesFile), []byte(list), 0o600)
}

// servesNetwork asks for most authorities to be the same, since a network replaces one at a time.
func servesNetwork(dir string, keys []string) bool {
	list, _ := os.ReadFile(filepath.Join(dir, authoritiesFile))
	known, shared := strings.Fields(string(list)), 0
	for _, key := range keys {
		if slices.Contains(known, key) {
			shared++
		}
	}
	return 2*shared > max(len(known), len(keys))
}

func markInUse(dir string) (release func() error, _ error) {
	if err := config.MakeDir(dir); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, inUseFile))
	return lock.Unlock, lock.RLock()
}

// eraseStateDir removes a state folder, unless it holds files of someone else's.
// A running client would only write it again, so that is an error.
func eraseStateDir(dir string, also ...string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock := flock.New(filepath.Join(dir, inUseFile))
	if free, err := lock.TryLock(); err != nil {
		return err
	} else if !free {
		return fmt.Errorf("another lanternpost command is using %s: stop it, and run this again", dir)
	}
	err := lanternpost.EraseState(dir)
	for _, name := range also {
		err = errors.Join(err, config.Erase(filepath.Join(dir, name)))
	}
	if err := errors.Join(err, lock.Unlock(), os.Remove(lock.Path())); err != nil {
		return err
	}
	if err := os.Remove(dir); err != nil {
		fmt.Fprintf(os.Stderr, "Left %s, which holds other files.\n", dir)
	}
	return nil
}

// eraseDefaultStateDirs takes those of every network, since each shows that Lanternpost was used.
func eraseDefaultStateDirs() error {
	root, err := stateRoot()
	if err != nil {
		return nil // then no command could have made one
	}
	dirs, err := defaultStateDirs(root)
	for _, dir := range dirs {
		err = errors.Join(err, eraseStateDir(dir, authoritiesFile))
	}
	_ = os.Remove(root) // it fails while anything is left inside
	return err
}

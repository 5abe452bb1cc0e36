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
)

// stateRoot holds the default state folders.
func stateRoot() (string, error) {
	home, err := os.UserConfigDir()
	return filepath.Join(home, "lanternpost"), err
}

// defaultStateDir names one folder for each network, so that every copy of its file
// leads to the same entry. It takes over a folder that was named after networkFile's path.
func defaultStateDir(authorities []lanternpost.Authority, networkFile string) (string, error) {
	root, err := stateRoot()
	if err != nil {
		return "", err
	}
	named := func(input string, size int) string {
		digest := sha256.Sum256([]byte(input))
		return filepath.Join(root, fmt.Sprintf("%s%x", stateDirPrefix, digest[:size]))
	}
	var keys []string
	for _, authority := range authorities {
		keys = append(keys, authority.Key)
	}
	slices.Sort(keys)
	dir := named(strings.Join(keys, " "), 8)
	err = os.Rename(named(networkFile, 6), dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return dir, err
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
func eraseStateDir(dir string) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock := flock.New(filepath.Join(dir, inUseFile))
	if free, err := lock.TryLock(); err != nil {
		return err
	} else if !free {
		return fmt.Errorf("another lanternpost command is using %s: stop it, and run this again", dir)
	}
	if err := errors.Join(lanternpost.EraseState(dir), lock.Unlock(), os.Remove(lock.Path())); err != nil {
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
	dirs, err := os.ReadDir(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, dir := range dirs {
		if strings.HasPrefix(dir.Name(), stateDirPrefix) {
			err = errors.Join(err, eraseStateDir(filepath.Join(root, dir.Name())))
		}
	}
	_ = os.Remove(root) // it fails while anything is left inside
	return err
}

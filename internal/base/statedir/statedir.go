// Package statedir finds, marks and erases the folders in which clients keep their state.
package statedir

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

	"lanternpost/internal/base/config"
)

const (
	prefix = "client-"
	// inUseFile is locked, shared, by every client that has the folder open.
	inUseFile = "in-use"
	// authoritiesFile lists the keys of a default folder's network.
	authoritiesFile = "authorities"
)

// ErrInUse is why a folder was not erased.
var ErrInUse = errors.New("another lanternpost command or app is using")

// defaultRoot holds the default state folders.
func defaultRoot() (string, error) {
	home, err := os.UserConfigDir()
	return filepath.Join(home, "lanternpost"), err
}

// listDefaults lists those that exist.
func listDefaults(root string) (dirs []string, _ error) {
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && !entry.Type().IsRegular() {
			dirs = append(dirs, filepath.Join(root, entry.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return dirs, err
}

// Default has one folder for each network, so that every copy and every
// edition of its file leads to the same entry. It takes over a folder that was named
// after networkFile's path. handovers returns the keys after each change of authorities that a folder's client has followed.
func Default(authorityKeys []string, networkFile string, handovers func(dir string) [][]string) (string, error) {
	root, err := defaultRoot()
	if err != nil {
		return "", err
	}
	keys := slices.Sorted(slices.Values(authorityKeys))
	list := strings.Join(keys, "\n") + "\n"
	named := func(input string, size int) string {
		digest := sha256.Sum256([]byte(input))
		return filepath.Join(root, fmt.Sprintf("%s%x", prefix, digest[:size]))
	}
	dirs, err := listDefaults(root)
	if err != nil {
		return "", err
	}
	dir := named(list, 8)
	sameNetwork := func(known []string) bool { return mostlySame(known, keys) }
	var unread error
	i := slices.IndexFunc(dirs, func(dir string) bool {
		known, err := keysOf(dir)
		unread = errors.Join(unread, err)
		return sameNetwork(known)
	})
	if i < 0 {
		i = slices.IndexFunc(dirs, func(dir string) bool { return slices.ContainsFunc(handovers(dir), sameNetwork) })
	}
	if i >= 0 {
		dir = dirs[i]
	} else if unread != nil { // it may be this network's
		return "", unread
	} else if err := os.Rename(named(networkFile, 6), dir); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	if known, _ := os.ReadFile(filepath.Join(dir, authoritiesFile)); string(known) == list {
		return dir, nil
	}
	return dir, config.WriteAtomic(filepath.Join(dir, authoritiesFile), []byte(list), 0o600)
}

// keysOf returns those of the last network file that was used with a default folder, if it has them.
func keysOf(dir string) ([]string, error) {
	known, err := os.ReadFile(filepath.Join(dir, authoritiesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(known)), err
}

// Former returns the other default folders of dir's network, which Default could not recognise by its file alone.
// descendsFrom says whether some keys were once that network's, and is given the rule by which two lists are alike.
func Former(dir string, descendsFrom func(keys []string, alike func(a, b []string) bool) bool) (former []string, _ error) {
	others, err := otherDefaults(dir)
	for _, other := range others {
		known, _ := keysOf(other) // Default has failed for that, unless it found the network's own folder
		if descendsFrom(known, mostlySame) {
			former = append(former, other)
		}
	}
	return former, err
}

// otherDefaults returns the default folders beside dir, if that is one.
func otherDefaults(dir string) ([]string, error) {
	root, err := defaultRoot()
	if err != nil || filepath.Dir(dir) != root {
		return nil, nil // it is no default folder
	} else if own, err := keysOf(dir); len(own) == 0 {
		return nil, err // nor is one that its user has put beside them
	}
	dirs, err := listDefaults(root)
	return slices.DeleteFunc(dirs, func(other string) bool { return other == dir }), err
}

// mostlySame asks for most authorities to be the same, since a network replaces one at a time.
func mostlySame(known, keys []string) bool {
	shared := 0
	for _, key := range keys {
		if slices.Contains(known, key) {
			shared++
		}
	}
	return 2*shared > max(len(known), len(keys))
}

// MarkInUse makes a folder, and keeps Erase from it until release.
func MarkInUse(dir string) (release func() error, _ error) {
	if err := config.MakeDir(dir); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, inUseFile))
	return lock.Unlock, lock.RLock()
}

// Erase has eraseState empty a state folder, and removes it unless it holds files of someone else's.
// A running client would only write it again, so that is an error.
func Erase(dir string, eraseState func(dir string) error) error {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock := flock.New(filepath.Join(dir, inUseFile))
	if free, err := lock.TryLock(); err != nil {
		return err
	} else if !free {
		return fmt.Errorf("%w %s: stop it, and run this again", ErrInUse, dir)
	}
	if err := errors.Join(eraseState(dir), lock.Unlock(), os.Remove(lock.Path())); err != nil {
		return err
	}
	return removeIfEmpty(dir)
}

func removeIfEmpty(dir string) error {
	if os.Remove(dir) == nil { // it fails while anything is left inside
		dir = filepath.Dir(filepath.Clean(dir))
	} else if config.IsMissing(dir) {
		return nil
	}
	return config.SyncDir(dir)
}

// EraseDefault is Erase for a default folder.
func EraseDefault(dir string, eraseState func(dir string) error) error {
	return Erase(dir, func(dir string) error {
		return errors.Join(eraseState(dir), config.Erase(filepath.Join(dir, authoritiesFile)))
	})
}

// EraseDefaults takes those of every network, since each shows that Lanternpost was used.
func EraseDefaults(eraseState func(dir string) error) error {
	root, err := defaultRoot()
	if err != nil {
		return nil // then no client could have made one
	}
	dirs, err := listDefaults(root)
	for _, dir := range dirs {
		err = errors.Join(err, EraseDefault(dir, eraseState))
	}
	return errors.Join(err, removeIfEmpty(root))
}

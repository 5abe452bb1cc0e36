package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Erase overwrites and removes the file at path, with its locks and whatever crashes
// left of earlier writes. A missing file is no error. Flash memory and journalling
// file systems can still keep old blocks.
func Erase(path string) error {
	if _, err := os.Stat(filepath.Dir(path)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(wipeBetweenUpdates(path, path), wipeAll(hiddenFiles(path, "."+lockSuffix)), SyncDir(filepath.Dir(path)))
}

// EraseUnfinished erases only what crashes left of earlier Updates of the file at path.
func EraseUnfinished(path string) error { return wipeBetweenUpdates(path) }

func wipeBetweenUpdates(path string, also ...string) error {
	unlock, err := lockForUpdate(path)
	if err != nil {
		return err
	}
	defer unlock()
	return wipeAll(append(also, hiddenFiles(path, unfinished)...))
}

func wipeAll(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, wipe(path))
	}
	return err
}

// wipe removes a file even if it cannot overwrite it, as on a full disk.
func wipe(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			_, _ = file.Write(make([]byte, info.Size()))
			_, _ = file.Sync(), file.Close()
		}
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// hiddenPrefix starts the names of the files that serve the one at path.
func hiddenPrefix(path string) string { return "." + filepath.Base(path) + "." }

// hiddenFiles lists those of them that are named prefix, one word and suffix.
func hiddenFiles(path, suffix string) (paths []string) {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0)
	for _, name := range names {
		word, hasPrefix := strings.CutPrefix(name, hiddenPrefix(path))
		word, hasSuffix := strings.CutSuffix(word, suffix)
		if hasPrefix && hasSuffix && !strings.Contains(word, ".") {
			paths = append(paths, filepath.Join(filepath.Dir(path), name))
		}
	}
	return paths
}

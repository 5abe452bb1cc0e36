package config

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// unfinished ends the name of a file that is being written.
const unfinished = ".unfinished"

// WriteAtomic replaces the file at path, or the one that a link there names. After a crash it holds either the old
// contents or the new. It creates missing folders, private to their owner.
func WriteAtomic(path string, data []byte, perm fs.FileMode) error {
	return replace(path, bytes.NewReader(data), perm)
}

// Rewrite is WriteAtomic for a file that exists. It keeps the file's mode and, if the caller may
// give files away, its owner, so that a daemon can still read what root has changed.
func Rewrite(path string, data []byte) error {
	target, err := Target(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(target)
	if err != nil {
		return err
	}
	return place(target, bytes.NewReader(data), old.Mode().Perm(), func(temporary, target string) error {
		if err := copyOwner(temporary, old); err != nil && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		return os.Rename(temporary, target)
	})
}

func replace(path string, content io.WriterTo, perm fs.FileMode) error {
	target, err := Target(path)
	if err != nil {
		return err
	}
	return place(target, content, perm, os.Rename)
}

// ReadFile is os.ReadFile for a file that WriteSecret may be replacing.
func ReadFile(path string) ([]byte, error) { return readCurrent(path, math.MaxInt64) }

// readCurrent reads again if the file was replaced meanwhile, since it may have been overwritten too.
func readCurrent(path string, limit int64) ([]byte, error) {
	for {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		data, err := io.ReadAll(io.LimitReader(file, limit))
		read, statErr := file.Stat()
		named, namedErr := os.Stat(path)
		_ = file.Close() // it was only read
		if err != nil || statErr != nil || !read.Mode().IsRegular() || namedErr == nil && os.SameFile(read, named) {
			return data, err
		}
	}
}

// WriteNew is WriteAtomic, but fails with fs.ErrExist if the file exists, or a link in its place.
func WriteNew(path string, data []byte, perm fs.FileMode) error {
	return placeNew(path, bytes.NewReader(data), perm)
}

// CopyNew is WriteNew for content of any size. The name appears only once all is on disk.
// It first erases what copies that were killed have left in the folder, under any name.
func CopyNew(path string, content io.Reader, perm fs.FileMode) error {
	unlock, err := lockToCreate(context.Background(), path)
	if err != nil {
		return err
	}
	defer unlock()
	if err := WipeLeftovers(path); err != nil {
		return err
	}
	wipeAbandoned(filepath.Dir(path))
	return placeNew(path, bufio.NewReader(content), perm)
}

// wipeAbandoned knows a killed update by its lock's file, which nobody holds. It passes over what it may not erase, such as another user's.
func wipeAbandoned(dir string) {
	const suffix = "." + updateLock + "." + lockSuffix
	locks, _ := fs.Glob(os.DirFS(dir), ".?*"+suffix) // the pattern is sound
	for _, lock := range locks {
		path := filepath.Join(dir, lock[1:len(lock)-len(suffix)])
		if _, err := os.Lstat(path); err == nil || strings.HasPrefix(lock, standIn) { // it was finished, or may be
			continue
		} else if unlock, _ := TryLock(path, updateLock); unlock != nil {
			_ = WipeLeftovers(path)
			unlock()
		}
	}
}

func placeNew(path string, content io.WriterTo, perm fs.FileMode) error {
	return place(path, content, perm, func(temporary, path string) error {
		if os.Link(temporary, path) == nil {
			return remove(temporary)
		}
		return renameToFree(temporary, path)
	})
}

// renameToFree works where hard links do not, as on FAT and Android. Its lock keeps out the other callers.
// That is the whole folder's, since one that a kill leaves must not name the file.
func renameToFree(temporary, path string) error {
	unlock, err := lockBriefly(context.Background(), filepath.Join(filepath.Dir(path), "new-file"), namingLock)
	if err != nil {
		return err
	}
	defer unlock()
	if err := checkFree(path); err != nil {
		return err
	}
	return os.Rename(temporary, path)
}

func checkFree(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return &fs.PathError{Op: "open", Path: path, Err: syscall.EEXIST}
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func place(path string, content io.WriterTo, perm fs.FileMode, move func(temporary, path string) error) error {
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return err
	} else if err := stage(path, content, perm, move); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// stage writes content beside path, and once that is on disk, gives it to move.
func stage(path string, content io.WriterTo, perm fs.FileMode, move func(temporary, path string) error) error {
	removeUnfinished(path)
	file, err := os.OpenFile(newUnfinished(path), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer wipeLeftover(file.Name(), path) //nolint:errcheck // after a move there is none
	_, err = content.WriteTo(file)
	if err := errors.Join(err, file.Chmod(perm), file.Sync(), file.Close()); err != nil {
		return err
	}
	return move(file.Name(), path)
}

func newUnfinished(path string) string { return Hidden(path, rand.Text()[:10]+unfinished) }

// removeUnfinished removes what crashes left of earlier writes, which may hold a key
// that was since erased. It spares a write that may be in progress.
func removeUnfinished(path string) {
	for _, leftover := range hiddenAmong(unfinishedIn(filepath.Dir(path)), path, unfinished) { // Erase fails for any that stay
		if info, err := os.Stat(leftover); err == nil && time.Since(info.ModTime()) > longestWrite && SyncDir(filepath.Dir(path)) == nil {
			_ = wipeLeftover(leftover, path)
		}
	}
}

// MakeDir creates missing folders, private to their owner, so that they outlast a power cut.
func MakeDir(dir string) error {
	parent := filepath.Dir(filepath.Clean(dir))
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := MakeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(parent)
}

// SyncDir makes the names in a folder outlast a power cut.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // it cannot sync a folder
		return nil
	}
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

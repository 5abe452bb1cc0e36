package config

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	lockSuffix = "lock"
	updateLock = "update"
	namingLock = "naming"
	// awaitedPrefix starts the name of a second lock, which one of those who wait for the first holds.
	awaitedPrefix = "awaited_"
	lockPoll      = 5 * time.Millisecond
	// updateTimeout ends the wait for a process that was stopped in mid-update.
	updateTimeout = time.Minute
)

// ErrHeld is in the error of a wait for a lock that was given up.
var ErrHeld = errors.New("the lock is held")

// Lock waits until no other goroutine or process holds the lock of that name for
// path, and takes it. A process's death frees its locks. The lock is a hidden file
// beside path, whose folder must exist, and unlock removes it. unlock may be called again.
//
// A newcomer lets those who wait look first, or a holder that comes straight back would keep them out for good.
// It does so for only one look, since they may be suspended.
func Lock(ctx context.Context, path, name string) (unlock func(), err error) {
	if !isAwaited(path, name) {
		if unlock, err := TryLock(path, name); unlock != nil || err != nil {
			return unlock, err
		}
	}
	var stopAwaiting func()
	for {
		if stopAwaiting == nil {
			if stopAwaiting, _ = TryLock(path, awaitedPrefix+name); stopAwaiting != nil { // or else it only waits longer
				defer stopAwaiting()
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(lockPoll):
		}
		if unlock, err := TryLock(path, name); unlock != nil || err != nil {
			return unlock, err
		} else if ctx.Err() != nil {
			return nil, fmt.Errorf("locking %s: %w%.0w", path, ctx.Err(), ErrHeld)
		}
	}
}

// isAwaited is also true after a kill, until the next to wait has removed the file.
func isAwaited(path, name string) bool {
	target, err := Target(path)
	return err == nil && !IsMissing(lockPath(target, awaitedPrefix+name))
}

// TryLock is Lock without the wait. unlock is nil if the lock is held.
func TryLock(path, name string) (unlock func(), err error) {
	if path, err = Target(path); err != nil {
		return nil, err
	}
	lock := flock.New(lockPath(path, name))
	for {
		if locked, err := lock.TryLock(); err != nil {
			return nil, fmt.Errorf("locking %s: %w", path, err)
		} else if !locked {
			return nil, nil
		} else if isInPlace(lock) {
			return func() { release(lock) }, nil
		}
		_ = lock.Unlock() // its last holder has removed it
	}
}

// Locks lists the names of the locks for path that are held, or whose holders were killed.
func Locks(path string) (names []string, _ error) {
	files, err := hiddenFiles(path, "."+lockSuffix)
	for _, file := range files {
		_, name := splitHidden(file, "."+lockSuffix)
		names = append(names, name)
	}
	return names, err
}

func lockPath(target, name string) string {
	return Hidden(target, name+"."+lockSuffix)
}

func isInPlace(lock *flock.Flock) bool {
	held, heldErr := lock.Stat()
	named, namedErr := os.Stat(lock.Path())
	return heldErr == nil && namedErr == nil && os.SameFile(held, named)
}

// release removes the file first, so that the next holder can tell. Windows cannot
// remove an open file, so there it goes afterwards, unless the next holder has opened it.
func release(lock *flock.Flock) {
	if !lock.Locked() {
		return
	}
	err := os.Remove(lock.Path())
	_ = lock.Unlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		_ = os.Remove(lock.Path())
	}
}

// UpdateSecret replaces the file at path with what change makes of it, as WriteSecret does, and
// keeps other updates out meanwhile. old is nil if there is no file. If change returns nil,
// nothing is written.
func UpdateSecret(path string, change func(old []byte) ([]byte, error)) error {
	return UpdateSecretUntil(context.Background(), path, change)
}

// UpdateSecretUntil is UpdateSecret whose wait for another update ends with ctx.
func UpdateSecretUntil(ctx context.Context, path string, change func(old []byte) ([]byte, error)) error {
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return UpdateInPlace(ctx, path, change)
}

// UpdateInPlace is UpdateSecret that makes no folder, since a missing one may be on a disk that is out.
// ctx can shorten the wait for another update.
func UpdateInPlace(ctx context.Context, path string, change func(old []byte) ([]byte, error)) error {
	unlock, err := lockBriefly(ctx, path, updateLock)
	if err != nil {
		return err
	}
	defer unlock()
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data, err := change(old)
	if err != nil || data == nil {
		return err
	}
	if old == nil {
		return placeSecret(path, data, putSecret)
	}
	return placeSecret(path, data, replacing(movesTemporary))
}

// replacing returns a move for a file that must be there. Its disk may just have gone, and left a mount point.
func replacing(what moved) func(temporary, target string) error {
	return func(temporary, target string) error {
		if _, err := os.Stat(target); err != nil {
			return err
		}
		return moveSecret(temporary, target, what)
	}
}

// UpdateLarge is like UpdateSecret, for a file that is no secret and is too large to hold in memory. It writes content
// if there is no file, or if replaces says so of the one there is.
func UpdateLarge(ctx context.Context, path string, perm fs.FileMode, content io.WriterTo, replaces func(old io.Reader) bool) error {
	unlock, err := lockToCreate(ctx, path)
	if err != nil {
		return err
	}
	defer unlock()
	old, err := os.Open(path)
	if err == nil {
		outdated := replaces(old)
		err = old.Close()
		if !outdated {
			return err
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return replace(path, content, perm)
}

func lockToCreate(ctx context.Context, path string) (unlock func(), err error) {
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return lockBriefly(ctx, path, updateLock)
}

func lockForUpdate(path string) (unlock func(), err error) {
	return lockBriefly(context.Background(), path, updateLock)
}

func lockBriefly(ctx context.Context, path, name string) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	return Lock(ctx, path, name)
}

// SweepLocks removes the files of the locks for path that killed processes have left.
func SweepLocks(path string) {
	files, _ := hiddenFiles(path, "."+lockSuffix) // each is only untidy
	for _, file := range files {
		lock := flock.New(file, flock.SetFlag(os.O_RDWR))
		if locked, _ := lock.TryLock(); locked && isInPlace(lock) {
			release(lock)
		}
		_ = lock.Close()
	}
}

package config

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// Erase overwrites and removes the file at path, with its locks, whatever crashes left of earlier writes,
// and a link that leads to it. A missing file is no error. Flash memory and journalling
// file systems can still keep old blocks.
func Erase(path string) error {
	_, err := EraseIf(context.Background(), path, func() bool { return true })
	return err
}

// EraseIf is Erase if wanted says so. No update comes between its answer and the erasing.
// ctx can shorten the wait for one.
func EraseIf(ctx context.Context, path string, wanted func() bool) (erased bool, _ error) {
	if _, err := os.Stat(filepath.Dir(path)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	target, err := Target(path)
	if err != nil {
		return false, err
	}
	unlock, err := lockBriefly(ctx, target, updateLock)
	if errors.Is(err, context.DeadlineExceeded) {
		return false, err
	} else if err != nil { // where no lock can be made, as on a full disk, no update can either
		unlock = func() {}
	}
	defer unlock()
	if !wanted() {
		return false, nil
	}
	_ = settleSuccession(target) // so that a kill leaves nothing half blank, and any failure comes again
	// The notes go last, since a kill must not leave the file without them.
	err = errors.Join(wipeHidden(target, unfinished), wipe(successorOf(target)), wipe(target), wipeHidden(target, noteSuffix))
	unlock()
	if path != target {
		err = errors.Join(err, Remove(path))
	}
	return true, errors.Join(err, wipeHidden(target, "."+lockSuffix), SyncDir(filepath.Dir(target)))
}

// maxBlankBytes is more than a ledger of millions of entries takes.
const maxBlankBytes = 256 << 20

// Erased reports whether content is that of a missing file, or of one whose erasing a crash cut short.
func Erased(content []byte) bool {
	return content == nil || len(content) > 0 && len(bytes.Trim(content, "\x00")) == 0
}

// IsBlank reports whether the file at path is one whose erasing a crash cut short.
func IsBlank(path string) bool {
	blank, _ := readSteadily(path, func(current string) (bool, error) { return isBlank(current), nil })
	return blank
}

func isBlank(path string) bool {
	content, err := readCurrent(path, maxFileBytes+1)
	if info, _ := os.Stat(path); err == nil && len(content) > maxFileBytes && Erased(content) {
		if info == nil || !info.Mode().IsRegular() || info.Size() > maxBlankBytes {
			return false
		}
		content, err = ReadFile(path)
	}
	return err == nil && Erased(content)
}

// EraseUnfinished erases only what crashes left of earlier updates of the file at path.
func EraseUnfinished(path string) error {
	unlock, err := lockForUpdate(path)
	if err != nil {
		return err
	}
	defer unlock()
	return WipeLeftovers(path)
}

// WipeAbandoned is EraseUnfinished for a file whose writers hold the lock of that name. It waits for none, so call it again and again.
func WipeAbandoned(path, lock string) {
	target, _ := Target(path) // reading the file tells of any failure
	if leftovers, _ := hiddenFiles(target, unfinished); leftovers == nil {
		return
	} else if unlock, _ := TryLock(target, lock); unlock != nil {
		defer unlock()
		_ = WipeLeftovers(target) // or else the next call does
	}
}

// WipeLeftovers is EraseUnfinished for a caller that keeps other writers away itself.
func WipeLeftovers(path string) error {
	leftovers, err := hiddenFiles(path, unfinished)
	if leftovers != nil { // one may be the version that the disk still names
		if err := SyncDir(filepath.Dir(path)); err != nil {
			return err
		}
	}
	for _, leftover := range leftovers {
		err = errors.Join(err, wipeLeftover(leftover, path))
	}
	return err
}

func wipeHidden(beside, suffix string) error {
	paths, err := hiddenFiles(beside, suffix)
	for _, path := range paths {
		err = errors.Join(err, wipe(path))
	}
	return err
}

// wipeLeftover wipes what a write of the file at path left behind. That may be a second name of the file itself, or of one in a backup of hard links.
func wipeLeftover(leftover, path string) error {
	left, leftErr := os.Stat(leftover)
	if current, err := os.Stat(path); leftErr == nil && (hasMoreNames(left, 1) || err == nil && os.SameFile(left, current)) {
		return remove(leftover)
	}
	return wipe(leftover)
}

// wipe removes a file even if it cannot overwrite it, and then says so.
func wipe(path string) error { return errors.Join(blank(path), remove(path)) }

// Remove takes away the name of a file or an empty folder, so that no power cut brings it back.
func Remove(path string) error {
	if err := remove(path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(filepath.Clean(path)))
}

func remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// blank overwrites the ordinary file at path, if there is one.
func blank(path string) error {
	file, err := openToOverwrite(path)
	if file == nil {
		return err
	}
	return errors.Join(overwrite(file), file.Close())
}

// openToOverwrite opens even a file that its owner has made read-only. It returns none if there is nothing to overwrite.
func openToOverwrite(path string) (*os.File, error) {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || info.Size() == 0) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if info.Mode()&0o200 == 0 && os.Chmod(path, info.Mode()|0o200) == nil {
		defer os.Chmod(path, info.Mode()) //nolint:errcheck // it has just worked, unless the file is gone
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, notOverwritten(err)
	}
	return file, nil
}

// overwrite puts zeros on the disk in place of a file's contents.
func overwrite(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return notOverwritten(err)
	}
	zeros := make([]byte, min(info.Size(), 1<<20))
	for left := info.Size(); left > 0 && err == nil; left -= int64(len(zeros)) {
		_, err = file.Write(zeros[:min(left, int64(len(zeros)))])
	}
	if err := errors.Join(err, file.Sync()); err != nil {
		return notOverwritten(err)
	}
	return nil
}

func notOverwritten(err error) error {
	return fmt.Errorf("the old contents cannot be overwritten, so the disk may keep them: %w", err)
}

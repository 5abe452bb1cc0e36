package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// On a disk that can neither link nor swap names, a rename frees the earlier version's blocks, and a kill just then would leave them as they are.
// So a ledger is overwritten there before it is replaced. Its successor waits under a known name, and stands for it once its first byte is zero.

func successorOf(target string) string { return Hidden(target, "successor") }

// currentOf returns the path of the file that has a ledger's content.
func currentOf(path string) string {
	target, err := Target(path)
	if err != nil {
		return path
	} else if _, err := os.Stat(successorOf(target)); err != nil {
		return path
	}
	file, err := os.Open(target)
	if err != nil {
		return path
	}
	defer file.Close()
	first := []byte{1}
	if _, _ = file.Read(first); first[0] != 0 { // reading the ledger tells of any failure
		return path
	}
	return successorOf(target)
}

// succeed renames from to target, which it overwrites first.
func succeed(from, target string) error {
	if err := os.Rename(from, successorOf(target)); err != nil {
		return err
	} else if err := SyncDir(filepath.Dir(target)); err != nil {
		return err
	}
	err := finishSuccession(target)
	if err != nil && (currentOf(target) != target || IsMissing(successorOf(target))) {
		return fmt.Errorf("%w%.0w", err, ErrTookEffect)
	}
	return err
}

func finishSuccession(target string) error {
	file, err := openToOverwrite(target)
	if file == nil {
		return cmp.Or[error](err, &fs.PathError{Op: "replace", Path: target, Err: fs.ErrNotExist})
	}
	if _, err = file.WriteAt([]byte{0}, 0); err == nil {
		err = file.Sync() // or else a power cut could keep the first byte, and nothing after it
	}
	if err == nil {
		err = overwrite(file)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	} else if err := os.Rename(successorOf(target), target); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(target))
}

// settleSuccession finishes or undoes one that was cut short. The caller holds LockUpdates.
func settleSuccession(path string) error {
	target, err := Target(path)
	if err != nil || IsMissing(successorOf(target)) {
		return err
	} else if currentOf(target) != target {
		return finishSuccession(target)
	}
	return wipe(successorOf(target))
}

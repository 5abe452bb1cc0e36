package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// ErrTookEffect comes with a failure after which the file has its new contents, though a power cut may bring back the old.
var ErrTookEffect = errors.New("the file has been replaced")

// WriteSecret is WriteAtomic for a file that its owner alone may read. It then overwrites the
// version before, whose blocks the disk would otherwise keep. Read such a file with ReadFile or ReadText.
func WriteSecret(path string, data []byte) error {
	if err := MakeDir(filepath.Dir(path)); err != nil {
		return err
	}
	return placeSecret(path, data, putSecret)
}

func placeSecret(path string, data []byte, move func(temporary, target string) error) error {
	target, err := Target(path)
	if err != nil {
		return err
	}
	return stage(target, bytes.NewReader(data), 0o600, move)
}

// MoveSecret renames a file over the secret at path, and overwrites that as WriteSecret does.
// The file must lie beside path's Target.
func MoveSecret(from, path string) error {
	unlock, err := lockForUpdate(path)
	if err != nil {
		return err
	}
	defer unlock()
	return moveSecret(from, path, movesKnown)
}

// ReadSecret is ReadText for a secret that is seldom written, and only by WriteNew, UpdateSecret or MoveSecret.
// It also erases any earlier version that a crash has left, if this user may.
func ReadSecret(path string) (string, error) {
	text, err := ReadText(path)
	if err != nil {
		return "", err
	}
	if target, err := Target(path); err == nil {
		if leftovers, _ := hiddenFiles(target, unfinished); leftovers != nil {
			_ = EraseUnfinished(target) // or else the next reader does
		}
	}
	return text, nil
}

// putSecret is MoveSecret for a file that nobody looks for after a crash.
func putSecret(temporary, path string) error { return moveSecret(temporary, path, movesTemporary) }

// moved says what a move may do where no hard link can be made.
type moved int

const (
	movesKnown     moved = iota // only rename, since the file is looked for after a crash
	movesTemporary              // swap names
	movesLedger                 // or else succeed, which only a ledger's readers can follow
)

func moveSecret(from, path string, what moved) error {
	target, err := Target(path)
	if err != nil {
		return err
	}
	earlier, err := holdOpen(target)
	if err != nil {
		return err
	}
	defer earlier.Close()
	// A second name lets the next update overwrite it, if this one does not get that far.
	second := newUnfinished(target)
	if os.Link(target, second) != nil && what != movesKnown && earlier != nil {
		// A swap must not leave the earlier one as from, which the caller overwrites even if the renaming has not reached the disk.
		if err = os.Rename(from, second); err == nil && swapNames(second, target) != nil {
			if info, _ := earlier.Stat(); what == movesLedger && info != nil && !hasMoreNames(info, 1) { // as a backup would be
				return succeed(second, target)
			}
			err = os.Rename(second, target)
		}
		if err != nil {
			return err
		}
	} else if err := os.Rename(from, target); err != nil {
		return errors.Join(err, remove(second))
	}
	if err = SyncDir(filepath.Dir(target)); err == nil { // until then the disk may name only the earlier one
		err = errors.Join(overwriteNameless(earlier), wipeLeftover(second, target))
	}
	if err != nil {
		return fmt.Errorf("%w%.0w", err, ErrTookEffect)
	}
	return nil
}

func overwriteNameless(file *os.File) error {
	if file == nil {
		return nil
	}
	if info, err := file.Stat(); err != nil || hasMoreNames(info, 0) {
		return err
	}
	return overwrite(file)
}

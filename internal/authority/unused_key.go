package authority

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/keys"
	"lanternpost/internal/base/proof"
)

// An empty disk may be new, or may have lost a history. So a key founds a network only while a file says that it has
// agreed to nothing. That file is made with the key, and removed at its first agreement. Losing it can only forbid a founding.
// A copy of it outlives that, so it counts only in the folder that init made. So does a snapshot, so it counts only until a reboot, and for a start within unusedKeyLife.
const unusedKeyFile, unusedKeyLife = "key-is-unused", 3 * 24 * time.Hour

var errMayHaveSigned = errors.New("its disk is empty, and its key may have signed before, since `init` did not make it in this very folder within the last three days and since the machine booted; " +
	"start the authorities that have their disks or, if this network has never had a consensus, run `lanternpost authority resume`")

func unusedKeyNote(key keys.ID, made time.Time) []byte {
	return fmt.Appendf(nil, "The key %s is new, so it may found a network. Never back up or restore this file.\nMade: %s\n", key, made.UTC().Format(time.RFC3339))
}

func showsUnused(note string, key keys.ID, now, booted time.Time) bool {
	text, date, _ := strings.Cut(note, "Made:")
	made, err := time.Parse(time.RFC3339, strings.TrimSpace(date))
	return err == nil && now.Sub(made).Abs() < unusedKeyLife && made.Add(time.Second).After(booted) && strings.Contains(text, key.String())
}

func (c Config) unusedKeyPath() string { return filepath.Join(c.dir, unusedKeyFile) }

// noteUnusedKey lets a key that has just been made found a network from dir. The anchor comes first, since a folder without one is not known to be a copy.
func noteUnusedKey(dir string, key keys.ID) error {
	if err := proof.Anchor(dir); err != nil {
		return err
	}
	return config.WriteAtomic(filepath.Join(dir, unusedKeyFile), unusedKeyNote(key, time.Now()), 0o644)
}

// checkFounder returns why this authority may not begin a history.
func (a *authority) checkFounder() error {
	if a.resumed.Load() || a.agreed.value().Step() > 0 {
		return nil
	}
	note, _ := os.ReadFile(a.unusedKey) // one that cannot be read shows nothing
	copied, err := proof.IsCopy(filepath.Dir(a.unusedKey))
	if copied || !showsUnused(string(note), a.identity.ID(), a.started, a.booted) {
		return errMayHaveSigned
	}
	return err
}

// noteKeyUsed ends the key's right to found a network, once it is part of one.
func (a *authority) noteKeyUsed() {
	if a.agreed.value().Step() == 0 || config.IsMissing(a.unusedKey) {
		return
	}
	if err := config.Remove(a.unusedKey); err != nil {
		a.warnOfUnusedKey.Do(func() {
			a.logger.Warn("remove this file, or the authority could sign a second history after losing its state", "error", err)
		})
	}
}

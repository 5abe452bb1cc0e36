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
)

// An empty disk may be new, or may have lost a history. So a key founds a network only while a file says that it has
// agreed to nothing. That file is made with the key, and removed at its first agreement. Losing it can only forbid a founding.
// A copy of it outlives that, so it is dated, and counts only for an authority that starts within unusedKeyLife.
const unusedKeyFile, unusedKeyLife = "key-is-unused", 3 * 24 * time.Hour

var errMayHaveSigned = errors.New("its disk is empty, and its key may have signed before, since no file " + unusedKeyFile + " from the last three days names it; " +
	"start the authorities that have their disks or, if this network has never had a consensus, start with --trust-disk")

func unusedKeyNote(key keys.ID, made time.Time) []byte {
	return fmt.Appendf(nil, "The key %s is new, so it may found a network. Never back up or restore this file.\nMade: %s\n", key, made.UTC().Format(time.RFC3339))
}

func showsUnused(note string, key keys.ID, now time.Time) bool {
	text, date, _ := strings.Cut(note, "Made:")
	made, err := time.Parse(time.RFC3339, strings.TrimSpace(date))
	return err == nil && now.Sub(made).Abs() < unusedKeyLife && strings.Contains(text, key.String())
}

func (c Config) unusedKeyPath() string { return filepath.Join(c.dir, unusedKeyFile) }

// checkFounder returns why this authority may not begin a history.
func (a *authority) checkFounder() error {
	if a.trustsDisk || a.agreed.value().Step() > 0 {
		return nil
	}
	if note, _ := os.ReadFile(a.unusedKey); !showsUnused(string(note), a.identity.ID(), a.started) {
		return errMayHaveSigned
	}
	return nil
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

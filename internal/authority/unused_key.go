package authority

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"lanternpost/internal/base/config"
)

// An empty disk may be new, or may have lost a history. So a key founds a network only while a file says that it has
// agreed to nothing. That file is made with the key, and removed at its first agreement. Losing it can only forbid a founding.
const (
	unusedKeyFile = "key-is-unused"
	unusedKeyText = "The key %s is new, so it may found a network. Never back up or restore this file.\n"
)

var errMayHaveSigned = errors.New("its disk is empty, and its key may have signed before, since no file " + unusedKeyFile + " names it; " +
	"start the authorities that have their disks or, if this network has never had a consensus, start with --trust-disk")

func (c Config) unusedKeyPath() string { return filepath.Join(c.dir, unusedKeyFile) }

// checkFounder returns why this authority may not begin a history.
func (a *authority) checkFounder() error {
	if a.trustsDisk || a.agreed.value().Step() > 0 {
		return nil
	}
	if text, _ := os.ReadFile(a.unusedKey); !strings.Contains(string(text), a.identity.ID().String()) {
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

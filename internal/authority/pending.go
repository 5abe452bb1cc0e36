package authority

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost/internal/authority/ledger"
	"lanternpost/internal/base/config"
	"lanternpost/internal/directory"
)

// pendingFile keeps the descriptors that wait for a vote, so that a restart does not hold them up. Relays repeat
// theirs, so losing the file costs only time.
type pendingFile struct {
	path  string
	saved [][]byte
}

func (c Config) pendingFile() *pendingFile {
	return &pendingFile{path: filepath.Join(c.StateDir, "descriptors.json")}
}

// loadPending offers the registry what the file holds.
func (a *authority) loadPending() {
	data, err := os.ReadFile(a.pending.path)
	if err == nil {
		err = json.Unmarshal(data, &a.pending.saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.logger.Warn("cannot read the descriptors that wait for a vote; their relays will repeat them", "error", err)
	}
	for _, signed := range a.pending.saved {
		if d, err := directory.OpenOffer(signed); err == nil && a.charter.admit(d) == nil {
			_ = a.registry.offer(ledger.Relay{Descriptor: d, Signed: signed}, time.Now()) // a newer one may have been agreed
		}
	}
}

// savePending writes the file if it is out of date.
func (a *authority) savePending() {
	pending := a.registry.newerThan(a.agreed.value().Relays)
	if slices.SortFunc(pending, bytes.Compare); slices.EqualFunc(pending, a.pending.saved, bytes.Equal) {
		return
	}
	data, _ := json.Marshal(pending) // of bytes, so it cannot fail
	if err := config.WriteAtomic(a.pending.path, data, 0o644); err != nil {
		a.warnOfPending.Do(func() { a.logger.Warn("cannot save the descriptors that wait for a vote", "error", err) })
		return
	}
	a.pending.saved = pending
}

package quota

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
)

const (
	fileVersion = 1
	sectorBytes = 512
)

type file struct {
	Version int `toml:"version"`
	Usage
}

// Ledger keeps a Usage on disk. The file runs a little ahead of the truth, so a
// crash can waste some allowance but never forgets any use.
type Ledger struct {
	Usage
	path  string
	saved Usage
}

// OpenLedger reads the file at path, or starts from nothing if there is none.
func OpenLedger(path string) (*Ledger, error) {
	stored := file{Version: fileVersion}
	switch err := config.Read(path, &stored); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf("%w; delete it to count this month's traffic from zero", err)
	case stored.Version != fileVersion:
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, stored.Version, fileVersion)
	}
	return &Ledger{Usage: stored.Usage, path: path}, nil
}

// Reserve makes sure that the file covers the use until the next check, and no more than twice that margin, even if the rule has changed.
func (l *Ledger) Reserve(r Rule) error {
	slice := int64(r.Monthly) / slices / r.billed(1, 1)
	fits := func(used, saved int64) bool { return used+slice <= saved && saved <= used+2*slice }
	switch {
	case slice == 0 && l.saved.In <= l.In && l.saved.Out <= l.Out: // no quota, and no margin of an earlier one
		return nil
	case l.saved.Since.Equal(l.Since) && fits(l.In, l.saved.In) && fits(l.Out, l.saved.Out):
		return nil
	}
	return l.save(Usage{Since: l.Since, In: l.In + 2*slice, Out: l.Out + 2*slice})
}

// Close records the exact use.
func (l *Ledger) Close() error { return l.save(l.Usage) }

// save overwrites the file in place, which needs no free space. It is one sector, which a disk writes whole or not at all.
func (l *Ledger) save(u Usage) error {
	text, err := config.Encode(file{fileVersion, u})
	if err != nil {
		return err
	}
	f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%-*s\n", sectorBytes-1, text)
	if err == nil {
		err = f.Truncate(sectorBytes)
	}
	if err = errors.Join(err, f.Sync(), f.Close(), config.SyncDir(filepath.Dir(l.path))); err == nil {
		l.saved = u
	}
	return err
}

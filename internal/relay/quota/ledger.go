package quota

import (
	"errors"
	"fmt"
	"io/fs"

	"lanternpost/internal/base/config"
)

const fileVersion = 1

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

// Reserve makes sure that the file covers the use until the next check.
func (l *Ledger) Reserve(r Rule) error {
	slice := int64(r.Monthly) / slices / r.billed(1, 1)
	if slice == 0 || l.saved.Since.Equal(l.Since) && l.In+slice <= l.saved.In && l.Out+slice <= l.saved.Out {
		return nil
	}
	return l.save(Usage{Since: l.Since, In: l.In + 2*slice, Out: l.Out + 2*slice})
}

// Close records the exact use.
func (l *Ledger) Close() error { return l.save(l.Usage) }

func (l *Ledger) save(u Usage) error {
	if err := config.Write(l.path, file{fileVersion, u}); err != nil {
		return err
	}
	l.saved = u
	return nil
}

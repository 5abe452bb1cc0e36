package quota

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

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
	return &Ledger{Usage: stored.Usage, path: path, saved: stored.Usage}, nil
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

// Plan is the rule's plan, within what the file covers. It holds even with an error, which is Reserve's.
func (l *Ledger) Plan(r Rule, now time.Time, bandwidth int64) (Plan, error) {
	plan, err := r.Plan(l.Usage, now, bandwidth), l.Reserve(r)
	next := int64(float64(plan.Rate) / 8 * plan.CheckIn.Seconds())
	if err != nil && r.Monthly != 0 && plan.Phase < Spent && r.billed(l.In+next, l.Out+next) > l.covered(r) {
		plan.Phase, plan.CheckIn = Unrecorded, maxCheck
	}
	return plan, err
}

// covered returns the use that may be reached without another write. A start adds nothing
// on trust, since a file that cannot be written does not say how many starts there were.
func (l *Ledger) covered(r Rule) int64 {
	if r.nextReset(l.saved.Since).Before(r.nextReset(l.Since)) {
		return 0
	}
	return r.billed(l.saved.In, l.saved.Out)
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

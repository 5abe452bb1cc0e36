package store

import (
	"bytes"

	"lanternpost/internal/base/config"
)

// A ledger that recalls no more than the databases do has either stayed while nothing was read, or come back with them.
// Its stamp tells which. That is a file beside it, with what the file system knows of the ledger and no copy inherits.

func (l *ledger) stampPath() string { return l.path + ".stamp" }

func (l *ledger) matches(stamp []byte) bool {
	return len(stamp) > 0 && bytes.Equal(stamp, stampOf(l.path))
}

// checkStamp notes whether the file is the very one that a process last wrote.
func (l *ledger) checkStamp() {
	for database := range l.sawUntil {
		for start := range l.termsAfter(database, 0) {
			l.sawUntil[database] = max(l.sawUntil[database], start)
		}
	}
	if l.stamped = l.path != ""; l.stamped {
		l.locked(func() error {
			return config.UpdateSecret(l.stampPath(), func(stamp []byte) ([]byte, error) {
				l.stayed = l.matches(stamp)
				return nil, nil
			})
		})
	}
}

// stayedThrough reports whether the file has stayed, and its processes saw the databases in these terms or later ones.
func (l *ledger) stayedThrough(terms [MaxDatabases]Cursor) bool {
	read, _ := l.lastRead()
	saw := latest(read, l.sawUntil)
	return l.stayed && latest(saw, terms) == saw
}

// restamp keeps a stamp true across a write of the file. One that was false stays so.
func (l *ledger) restamp(write func() error) error {
	if !l.stamped {
		return write()
	}
	written := false
	err := config.UpdateSecret(l.stampPath(), func(stamp []byte) ([]byte, error) {
		matched := l.matches(stamp)
		written = true
		if err := write(); err != nil || !matched {
			return nil, err
		}
		return stampOf(l.path), nil
	})
	if !written { // the file matters more than its stamp
		return write()
	}
	return err
}

// vouch stamps the file. The databases must have been compared with it, so that it can hide no restore of theirs.
func (l *ledger) vouch() {
	if l.stamped && !l.stayed && !l.vouched.Swap(true) {
		l.locked(func() error {
			return config.UpdateSecret(l.stampPath(), func([]byte) ([]byte, error) { return stampOf(l.path), nil })
		})
	}
}

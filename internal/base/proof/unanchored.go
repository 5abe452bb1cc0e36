package proof

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"lanternpost/internal/base/config"
)

// coarsestTime is the step of the times on FAT, which keeps births more exactly.
const coarsestTime = 2 * time.Second

// NoteEarlierCopy lets IsCopy tell a copy that has no anchor, as of an earlier release's folder. It must come before any write there.
// Such a copy shows if it has kept its files' times, since each file then seems to have been written before its birth.
// It also shows if every file that dates gives was born later than that says, in whole seconds.
func NoteEarlierCopy(dir string, dates func() map[string]time.Time) error {
	path := filepath.Join(dir, AnchorName)
	if _, whole, err := readAnchor(path); err != nil || whole || !wasWrittenBeforeItsBirth(dir) && !wereBornAfter(dates()) {
		return err
	}
	return config.WriteAtomic(path, fmt.Appendf(nil, anchorText, 0, 1), 0o600) // which is no file
}

func wereBornAfter(dates map[string]time.Time) bool {
	for path, made := range dates {
		if found, err := identify(path); err != nil || found.born < made.Add(coarsestTime).UnixNano() {
			return false
		}
	}
	return len(dates) > 0
}

func wasWrittenBeforeItsBirth(dir string) (copied bool) {
	entries, _ := os.ReadDir(dir) // what cannot be read shows nothing
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 { // to take a lock can renew its empty file
			continue
		}
		written := info.ModTime()
		if written.Nanosecond() == 0 {
			written = written.Add(coarsestTime)
		}
		found, err := identify(filepath.Join(dir, entry.Name()))
		if err != nil || found.born == 0 || found.born <= written.UnixNano() {
			return false
		}
		copied = true
	}
	return copied
}

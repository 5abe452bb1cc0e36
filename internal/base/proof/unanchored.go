package proof

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lanternpost/internal/base/config"
)

// coarsestTime is the step of the times on FAT, which keeps births more exactly.
const coarsestTime = 2 * time.Second

// clockTick is the longest step of the times that Linux gives files, and slowestByte what a copy is thought to take for a byte.
const clockTick, slowestByte = 10 * time.Millisecond, 100 * time.Nanosecond

// NoteEarlierCopy lets IsCopy tell a copy that has no anchor, as of an earlier release's folder. It must come before any write there.
// Such a copy shows if it has kept its files' times, since each file then seems to have been written before its birth.
// It also shows if every file that dates gives was born later than that says, in whole seconds,
// or if the files of dir and of its database were written one after another. dates gives nil if there is no database.
func NoteEarlierCopy(dir, database string, dates func() map[string]time.Time) error {
	path := filepath.Join(dir, AnchorName)
	if _, whole, err := readAnchor(path); err != nil || whole || !wasWrittenBeforeItsBirth(dir) && !wereCopiedAnew(dates(), dir, database) {
		return err
	}
	return config.WriteAtomic(path, fmt.Appendf(nil, anchorText, 0, 1), 0o600) // which is no file
}

func wereCopiedAnew(dates map[string]time.Time, dirs ...string) bool {
	return dates != nil && (wereBornAfter(dates) || wereWrittenInTurn(slices.Compact(dirs)))
}

func wereBornAfter(dates map[string]time.Time) bool {
	for path, made := range dates {
		if found, err := identify(path); err != nil || found.born < made.Add(coarsestTime).UnixNano() {
			return false
		}
	}
	return len(dates) > 0
}

// wereWrittenInTurn is false for an original, whose log was still written after a younger file. A log that has yet to be written shows nothing.
func wereWrittenInTurn(dirs []string) bool {
	type life struct{ born, written, size int64 }
	var lives []life
	for _, dir := range dirs {
		entries, _ := os.ReadDir(dir) // what cannot be read shows nothing
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil && info.Size() == 0 && filepath.Ext(entry.Name()) == ".log" {
				return false
			} else if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
				found, _ := identify(filepath.Join(dir, entry.Name()))
				lives = append(lives, life{found.born, info.ModTime().UnixNano(), info.Size()})
			}
		}
	}
	for _, log := range lives {
		copying := int64(clockTick) + log.size*int64(slowestByte) // which may have followed the other's, if both were born in one tick
		if log.born == 0 || slices.ContainsFunc(lives, func(other life) bool {
			return log.born < other.born && log.written > other.written || log.born == other.born && log.written > other.written+copying
		}) {
			return false
		}
	}
	return len(lives) > 1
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

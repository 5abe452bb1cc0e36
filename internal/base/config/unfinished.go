package config

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// An unfinished file that is older than longestWrite was left by a crash.
const longestWrite = time.Minute

// largeFolder is how many names make a folder too dear to list for each write, as a gateway's is with a file for each user.
const largeFolder = 256

// listing has the unfinished files that a large folder had at a time.
type listing struct {
	dir   string
	at    time.Time
	names []string
}

var lastListing atomic.Pointer[listing]

// unfinishedIn names at least those unfinished files in a folder that are older than longestWrite.
func unfinishedIn(dir string) []string {
	now := time.Now().Round(0) // as files' times are
	if last := lastListing.Load(); last != nil && last.dir == dir && now.Sub(last.at).Abs() < longestWrite {
		return last.names
	}
	all, err := namesIn(dir)
	names := slices.Clone(slices.DeleteFunc(all, func(name string) bool { return !strings.HasSuffix(name, unfinished) }))
	if err == nil && len(all) >= largeFolder {
		lastListing.Store(&listing{dir, now, names})
	}
	return names
}

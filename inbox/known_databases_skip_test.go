//go:build knownbugs

package inbox

import "testing"

// The folder and all servers come back from their own files, and another program reads the log
// before the service does. See journal/bug-databases-skip.md.
func TestKnownBugDatabasesSkip(t *testing.T) {
	s := newDatabasesStory(t, "from their own files", true, fromOwnFiles(2)...)
	s.hideAndBringBack(true)
	s.all()
	s.readAll()
}

//go:build knownbugs

package inbox

import "testing"

// See journal/bug-databases-skip.md.
func TestKnownBugDatabasesSkip(t *testing.T) {
	t.Run("two readers show bare cursors", func(t *testing.T) {
		s := newDatabasesStory(t, "two readers", true, restorableDisk(), restorableDisk())
		s.hideAndBringBack(false)
		s.all()
		s.readAll()
	})
	t.Run("the folder and all servers come back from their own files", func(t *testing.T) {
		s := newDatabasesStory(t, "from their own files", true, fromOwnFiles(2)...)
		s.hideAndBringBack(true)
		s.readAll()
	})
}

//go:build knownbugs

package inbox

import (
	"testing"

	"lanternpost/internal/base/kv"
)

// See journal/bug-databases-skip.md.
func TestKnownBugDatabasesSkip(t *testing.T) {
	t.Run("a second reader shows a bare cursor", func(t *testing.T) {
		s := newDatabasesStory(t, "two readers", true, restorableDisk(), restorableDisk())
		s.hideAndBringBack(false)
		s.all()
		s.readAll()
	})
	t.Run("all servers come back from their own files", func(t *testing.T) {
		databases := []restorableDatabase{restorableDisk(), restorableDisk()}
		for i, named := range databases {
			databases[i].open = func() (kv.DB, error) { return must(named.open()).(namedCopy).DB, nil }
		}
		s := newDatabasesStory(t, "from their own files", true, databases...)
		s.hideAndBringBack(true)
		s.readAll()
	})
}

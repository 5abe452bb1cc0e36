package inbox

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// backUpAll returns the changes that restore every database.
func (s *databasesStory) backUpAll() (restores []func()) {
	for _, database := range s.databases {
		restores = append(restores, database.backUp())
	}
	return restores
}

// backUpFolder returns a change that puts a copy of the folder in its place.
func (s *databasesStory) backUpFolder() (restore func()) {
	folder, backup := filepath.Dir(s.config.ledger), s.t.TempDir()
	check(os.CopyFS(backup, os.DirFS(folder)))
	return func() {
		check(os.RemoveAll(folder))
		check(os.CopyFS(folder, os.DirFS(backup)))
	}
}

func newTwoDatabasesStory(t *testing.T, name string) *databasesStory {
	s := newDatabasesStory(t, name, true, restorableDisk(), restorableDisk()).keepFolder()
	s.write(0)
	s.write(1)
	s.readAll()
	return s
}

// Every database is dumped and loaded again, as for a move to new servers. The service stores only a cursor.
func TestRestoringEveryDatabaseBesideItsFolderRepeatsNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows whether the folder has stayed")
	}
	s := newTwoDatabasesStory(t, "a move")
	s.once = true
	for range 2 {
		s.stopped(s.backUpAll()...)
		s.readAll()
	}
}

// The restored folder equals one that has stayed, also once the inbox has run on it unread.
func TestAFolderThatComesBackWithEveryDumpVouchesForNothing(t *testing.T) {
	for restarts := range 2 {
		s := newTwoDatabasesStory(t, fmt.Sprint(restarts, " restarts"))
		older := s.databases[1].backUp()
		s.write(1)
		s.write(0)
		var newest []func()
		s.stopped(func() { newest = append(s.backUpAll(), s.backUpFolder()) }, older)
		s.readAll()
		s.stopped(newest...)
		for range restarts {
			s.held()
			s.stopped()
		}
		s.all()
		s.readAll()
	}
}

func TestABackupFromBeforeARenumberingRepeatsNothing(t *testing.T) {
	s := newTwoDatabasesStory(t, "an older backup")
	older := s.databases[0].backUp()
	s.hideAndBringBack(false)
	s.readAll()
	s.once = true
	s.stopped(older)
	s.readAll()
}

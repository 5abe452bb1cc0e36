package store

import (
	"os"
	"path/filepath"
	"testing"

	"lanternpost/internal/lab/testkit"
)

// The dumps hold messages that the service reads afterwards. Its process then writes nothing as it stops.
func TestAKillDoesNotMakeARestoreRepeatWhatWasRead(t *testing.T) {
	for _, pages := range []int{1, 3} {
		f := newTwoFolders(t)
		for i := range pages {
			f.service.send(sourceIn(1, i), []byte("waiting"))
		}
		f.service.status()
		first, second, cursor := f.dbs[0].dump(), f.dbs[1].dump(), Cursor(0)
		for range pages {
			cursor = testkit.Must(f.service.Read(t.Context(), cursor, 1))[0].Cursor
		}
		path := filepath.Join(f.dir, "service")
		left := testkit.Must(os.ReadFile(path))
		f.restart(first, second, func() { testkit.Must(0, os.WriteFile(path, left, 0o600)) })
		if texts, _ := f.service.serve(cursor); len(texts) > 0 {
			t.Errorf("after %d pages the service got %q again", pages, texts)
		}
	}
}

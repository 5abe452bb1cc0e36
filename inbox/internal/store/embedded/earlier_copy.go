package embedded

import (
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/proof"
)

// NoteEarlierCopy is proof.NoteEarlierCopy for the folder anchored, whose database is in dir. It must come before that is opened.
func NoteEarlierCopy(anchored, dir string) error {
	return proof.NoteEarlierCopy(anchored, dir, func() map[string]time.Time { return datesOfTables(dir) })
}

// datesOfTables returns when Pebble made each table, by its path. A database that does not open has none.
func datesOfTables(dir string) map[string]time.Time {
	db, err := pebble.Open(dir, &pebble.Options{ReadOnly: true, Logger: pebbleLogger{slog.New(slog.DiscardHandler)}})
	if err != nil {
		return nil
	}
	defer db.Close()
	dates := map[string]time.Time{}
	for _, level := range db.DebugCurrentVersion().Levels {
		for table := range level.All() {
			dates[filepath.Join(dir, table.TableBacking.DiskFileNum.String()+".sst")] = time.Unix(table.CreationTime, 0)
		}
	}
	return dates
}

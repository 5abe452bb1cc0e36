package embedded

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/proof"
	"lanternpost/internal/testkit"
)

func TestADatabaseThatIsKilledBeforeItsFirstWriteIsNoCopy(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	open := func() *pebble.DB {
		return testkit.Must(pebble.Open(dir, &pebble.Options{Logger: pebbleLogger{slog.New(slog.DiscardHandler)}}))
	}
	for range 2 {
		if err := open().Close(); err != nil {
			t.Fatal(err)
		}
	}
	db := open() // whose files are as a kill would leave them
	defer db.Close()
	db.TestOnlyWaitForCleaning()
	if err := proof.NoteEarlierCopy(dir, dir, func() map[string]time.Time { return map[string]time.Time{} }); err != nil {
		t.Fatal(err)
	} else if _, err := os.Stat(filepath.Join(dir, proof.AnchorName)); err == nil {
		t.Error("it is noted as a copy")
	}
}

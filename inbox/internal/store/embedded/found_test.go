package embedded

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/lab/testkit"
)

func TestAPowerCutAfterARestoreLosesNothing(t *testing.T) {
	_, backup := savedFolders(t)
	memory, quiet := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
	for name, content := range backup { // as tar does, with no sync
		file := testkit.Must(memory.Create(name, vfs.WriteCategoryUnspecified))
		testkit.Must(file.Write(bytes.Clone(content)))
		testkit.Must(0, file.Close())
	}
	db := testkit.Must(Open(roomyDisk{memory}, "/", MaxMemory, quiet))
	defer db.Close()
	testkit.Must(0, put(t, db, "m99", []byte("since the restore")))
	after, err := Open(roomyDisk{memory.CrashClone(vfs.CrashCloneCfg{})}, "/", MaxMemory, quiet)
	if err != nil {
		t.Fatal(err)
	}
	defer after.Close()
	if rows := countRows(t, after); rows != savedRows+1 {
		t.Errorf("%d rows are left of %d", rows, savedRows+1)
	}
}

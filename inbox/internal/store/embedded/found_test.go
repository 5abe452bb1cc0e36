package embedded

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/internal/testkit"
)

func restored(t *testing.T) *vfs.MemFS {
	_, backup := savedFolders(t)
	memory := vfs.NewCrashableMem()
	for name, content := range backup { // as tar does, with no sync
		file := testkit.Must(memory.Create(name, vfs.WriteCategoryUnspecified))
		testkit.Must(file.Write(bytes.Clone(content)))
		testkit.Must(0, file.Close())
	}
	return memory
}

func TestAPowerCutAfterARestoreLosesNothing(t *testing.T) {
	memory, quiet := restored(t), slog.New(slog.DiscardHandler)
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

// readOnlyTables is what a user other than root sees of tables with the mode 0400.
type readOnlyTables struct{ vfs.FS }

func (r readOnlyTables) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if isTable(name) {
		return nil, fs.ErrPermission
	}
	return r.FS.OpenReadWrite(name, category, options...)
}

func TestReadOnlyTablesAreSyncedAndOpened(t *testing.T) {
	memory, quiet := restored(t), slog.New(slog.DiscardHandler)
	defer testkit.Must(Open(roomyDisk{readOnlyTables{memory}}, "/", MaxMemory, quiet)).Close()
	after := testkit.Must(Open(roomyDisk{memory.CrashClone(vfs.CrashCloneCfg{})}, "/", MaxMemory, quiet))
	defer after.Close()
	if rows := countRows(t, after); rows != savedRows {
		t.Errorf("%d rows are left of %d", rows, savedRows)
	}
}

func TestAStoreInMidRestoreIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	testkit.Must(0, testkit.Must(memory.Create(RestoringName, vfs.WriteCategoryUnspecified)).Close())
	if _, err := Open(roomyDisk{memory}, "/", MaxMemory, slog.New(slog.DiscardHandler)); !errors.Is(err, ErrRestoring) {
		t.Errorf("opening it gave %v", err)
	}
}

func TestADamagedFileOfOptionsLosesNothing(t *testing.T) {
	memory := restored(t)
	names := testkit.Must(memory.List("/"))
	file := testkit.Must(memory.Create(names[slices.IndexFunc(names, isOptions)], vfs.WriteCategoryUnspecified))
	testkit.Must(file.Write([]byte("\x00\x00damaged\n")))
	testkit.Must(0, file.Close())
	db, err := Open(roomyDisk{memory}, "/", MaxMemory, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if rows := countRows(t, db); rows != savedRows {
		t.Errorf("%d rows are left of %d", rows, savedRows)
	}
}

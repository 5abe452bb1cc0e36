package embedded

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lanternpost/inbox/internal/store/embedded/slots"
)

// usage tells the bytes that a database holds from those that it is rewriting.
type usage struct {
	counted sync.Once
	files   atomic.Int64 // the tables and logs in the folder
	tables  atomic.Int64 // those in force
	tabled  atomic.Int64 // all that has been written to tables
	// logged is all that has been written to logs, and flushed the part that tables have replaced.
	logged, flushed atomic.Int64
}

// settle takes the size of the tables in force, and of the logs that are yet to become tables.
func (u *usage) settle(tables, logs int64) {
	u.tables.Store(tables)
	u.flushed.Store(u.logged.Load() - logs)
}

// inUse returns the bytes of the logs in force, and of files that are unfinished or about to be removed.
func (d *disk) inUse() (logs, passing int64) {
	d.countFiles()
	u := &d.usage
	logs = u.logged.Load() - u.flushed.Load()
	return logs, max(u.files.Load()-u.tables.Load()-logs, 0)
}

// countFiles comes before any change to the folder.
func (d *disk) countFiles() {
	d.usage.counted.Do(func() {
		names, _ := d.List(d.dir) // Pebble reports a folder that it cannot read
		for _, name := range names {
			d.usage.files.Add(d.dataSize(d.PathJoin(d.dir, name)))
		}
	})
}

// dataSize returns the size of a table or a log, and zero for any other file.
func (d *disk) dataSize(path string) int64 {
	if info, err := d.Stat(path); err == nil && (isTable(path) || isLog(path)) {
		return info.Size()
	}
	return 0
}

// Size returns about how much of a disk a copy of the database takes.
func (u *Unsynced) Size() int64 {
	d := u.db.disk
	d.countFiles()
	held, _ := d.pieces.Usage()
	size := d.usage.files.Load() + int64(held)*slots.Size
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.held != nil {
		size += int64(u.held.bytes)
	}
	return size
}

// SizeIn returns the bytes of the data in the folder of a database that need not be open.
func SizeIn(files vfs.FS, dir string) (size int64) {
	names, _ := files.List(dir) // what cannot be read counts as nothing
	for _, name := range names {
		if info, err := files.Stat(files.PathJoin(dir, name)); err == nil && (isTable(name) || isLog(name) || name == piecesName) {
			size += info.Size()
		}
	}
	return size
}

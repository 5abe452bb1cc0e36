package embedded

import (
	"bufio"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBytes is how much of a table is gathered for one system call. Pebble itself writes 4 KiB at a time.
const writeBytes = 256 << 10

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}

// Create implements vfs.FS.
func (d *disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.countFiles()
	if isTable(path) {
		d.pauseAfterFailure()
		file, err := d.FS.Create(path, category)
		if err != nil {
			return nil, err
		}
		table, buffer := tableFile{file, d}, writeBuffers.Get().(*bufio.Writer)
		buffer.Reset(table)
		return &bufferedFile{table, buffer}, nil
	}
	vital := &vitalFile{disk: d, name: d.PathBase(path)}
	if err := d.untilItFits(func() (err error) {
		vital.File, err = d.FS.Create(path, category)
		return err
	}); err != nil {
		return nil, err
	}
	return vital, nil
}

// Remove implements vfs.FS.
func (d *disk) Remove(path string) error {
	if err := d.untilItFits(func() error { return d.witness.forget(d.PathBase(path)) }); err != nil {
		return err
	}
	d.countFiles()
	size := d.dataSize(path)
	err := d.FS.Remove(path)
	if err == nil {
		d.usage.files.Add(-size)
	}
	return err
}

// vitalFile is one whose writes Pebble cannot do without, such as a log or a manifest.
type vitalFile struct {
	vfs.File
	disk    *disk
	name    string
	written atomic.Int64
	// These belong to its one writer.
	size, filled int64
}

func (f *vitalFile) Write(p []byte) (int, error) {
	if isLog(f.name) {
		f.disk.pieces.beforeLogWrite()
	}
	n, err := f.disk.writeAll(f.File, p)
	if end := f.written.Add(int64(n)); isLog(f.name) {
		f.grewTo(end)
		f.disk.usage.logged.Add(int64(n))
	}
	return n, err
}

func (f *vitalFile) grewTo(end int64) {
	if end > f.size {
		f.disk.usage.files.Add(end - f.size)
		f.size = end
	}
}

// Preallocate does nothing. Pebble asks for a whole memtable's space for even the shortest log.
func (*vitalFile) Preallocate(_, _ int64) error { return nil }

func (f *vitalFile) Sync() error { return f.witnessed(f.File.Sync) }

func (f *vitalFile) SyncData() error { return f.witnessed(f.File.SyncData) }

func (f *vitalFile) witnessed(sync func() error) error {
	length := f.written.Load()
	if length >= f.filled && isLog(f.name) && length > logSlack && !f.disk.unsynced {
		f.fillAhead(length)
	}
	if err := sync(); err != nil || !isLog(f.name) && !isManifest(f.name) {
		return err
	}
	return f.disk.untilItFits(func() error { return f.disk.witness.synced(f.name, length) })
}

// tableFile keeps to tableFloor. Pebble repeats a failed table for ever, which only helps a disk that is full.
type tableFile struct {
	vfs.File
	disk *disk
}

func (f tableFile) Write(p []byte) (n int, err error) {
	if f.disk.opening.Load() { // all calls wait for this table
		n, err = f.disk.writeAll(f.File, p)
	} else if err = f.disk.need(tableFloor + int64(len(p))); err != nil {
		return 0, err
	} else {
		n, err = f.File.Write(p)
	}
	f.disk.usage.files.Add(int64(n))
	f.disk.usage.tabled.Add(int64(n))
	return n, fatalUnlessFull(err)
}

func (f tableFile) Sync() error { return fatalUnlessFull(f.File.Sync()) }

func (f tableFile) SyncData() error { return fatalUnlessFull(f.File.SyncData()) }

func (f tableFile) SyncTo(length int64) (bool, error) {
	whole, err := f.File.SyncTo(length)
	return whole, fatalUnlessFull(err)
}

func fatalUnlessFull(err error) error {
	if err != nil && !IsFull(err) {
		panic(fmt.Sprint("the store's disk has failed: ", err))
	}
	return err
}

// bufferedFile is written in order, by one goroutine at a time, and read only once it is closed.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

func (f *bufferedFile) Sync() error { return f.flushAnd(f.File.Sync) }

func (f *bufferedFile) SyncData() error { return f.flushAnd(f.File.SyncData) }

func (f *bufferedFile) flushAnd(sync func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return sync()
}

func (f *bufferedFile) Close() error {
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	f.buffer.Reset(nil)
	writeBuffers.Put(f.buffer)
	f.buffer = nil
	return err
}

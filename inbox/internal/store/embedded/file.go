package embedded

import (
	"bufio"
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBytes is how much of a table is gathered for one system call. Pebble itself writes 4 KiB at a time.
const writeBytes = 256 << 10

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}

// Create implements vfs.FS.
func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	sparing := sparingFile{file, d, strings.HasSuffix(name, ".sst")}
	if !sparing.isTable {
		return sparing, nil
	}
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(sparing)
	return &bufferedFile{sparing, buffer}, nil
}

// sparingFile keeps to tableFloor.
type sparingFile struct {
	vfs.File
	disk    disk
	isTable bool
}

func (f sparingFile) Write(p []byte) (int, error) {
	if f.isTable {
		if err := f.disk.need(tableFloor + int64(len(p))); err != nil {
			return 0, err
		}
	}
	return f.File.Write(p)
}

func (f sparingFile) Preallocate(offset, length int64) error {
	if err := f.disk.need(flushSpace + length); err != nil {
		return err // Pebble carries on without
	}
	return f.File.Preallocate(offset, length)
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

// Package proof keeps evidence that a folder has gone back in time, where a backup or a snapshot of that folder has none of it.
// Evidence that is missing shows nothing.
package proof

import (
	"encoding/binary"
	"os"
	"path/filepath"
)

// File holds one record of a fixed size, which it rewrites in place. A nil one keeps nothing.
type File struct{ file *os.File }

// Open makes the file and its folder if they are missing.
func Open(path string) (*File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &File{file}, nil
}

// Load reads the record, and reports whether the file has all of one.
func (f *File) Load(record any) bool {
	if f == nil {
		return false
	}
	content := make([]byte, binary.Size(record))
	if _, err := f.file.ReadAt(content, 0); err != nil {
		return false
	}
	_, err := binary.Decode(content, binary.BigEndian, record)
	return err == nil
}

// Save does not sync.
func (f *File) Save(record any) error {
	if f == nil {
		return nil
	}
	content, err := binary.Append(nil, binary.BigEndian, record)
	if err == nil {
		_, err = f.file.WriteAt(content, 0)
	}
	return err
}

// Sync waits until what has been saved is on the disk.
func (f *File) Sync() error {
	if f == nil {
		return nil
	}
	return f.file.Sync()
}

// Close leaves the file for the next process.
func (f *File) Close() error {
	if f == nil {
		return nil
	}
	return f.file.Close()
}

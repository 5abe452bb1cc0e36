// Package steady reads a file that must not change meanwhile.
package steady

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// ErrChanged is wrapped by a read of a file that is no longer as it was opened.
var ErrChanged = errors.New("changed while it was being sent")

// File is a file to send. Reading fails once it has changed or been replaced, so that neither an
// outdated version, a mix of two, nor the start of a growing file is ever called saved.
type File struct {
	file    *os.File
	info    fs.FileInfo
	touched int64
	resting bool // it is open only during each read
}

// Open opens an ordinary file.
func Open(path string) (File, error) {
	if info, err := os.Stat(path); err != nil { // first, since opening a pipe would block
		return File{}, err
	} else if !info.Mode().IsRegular() {
		return File{}, fmt.Errorf("%s is not an ordinary file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return File{}, err
	}
	info, err := file.Stat()
	if err != nil {
		return File{}, errors.Join(err, file.Close())
	}
	return File{file: file, info: info, touched: touchedAt(file)}, nil
}

// mostHeld is how many of a letter's files keep a descriptor, well within any limit on those.
const mostHeld = 32

// OpenAfter is Open for a file that has some others before it. After the first few, a file must stay at its path, from where each read opens it.
func OpenAfter(others int, path string) (File, error) {
	f, err := Open(path)
	if err == nil && others >= mostHeld {
		err = f.Close()
		f.resting = true
	}
	return f, err
}

// Path returns what Open was given.
func (f File) Path() string { return f.file.Name() }

// Name returns the path's last element.
func (f File) Name() string { return filepath.Base(f.Path()) }

// Size returns the file's, as it was opened.
func (f File) Size() int64 { return f.info.Size() }

// Close releases the file.
func (f File) Close() error {
	if f.resting {
		return nil
	}
	return f.file.Close()
}

// ReadAt implements io.ReaderAt. A file that has been moved away or deleted can still be read.
func (f File) ReadAt(p []byte, offset int64) (int, error) {
	if f.resting {
		again, err := Open(f.Path())
		if err != nil {
			return 0, err
		}
		defer again.Close()
		f.file = again.file
	}
	n, readErr := f.file.ReadAt(p, offset)
	now, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	named, err := os.Stat(f.Path())
	if f.resting && !os.SameFile(now, f.info) || now.Size() != f.info.Size() || !now.ModTime().Equal(f.info.ModTime()) ||
		err == nil && (!os.SameFile(named, now) || touchedAt(f.file) != f.touched) {
		return 0, fmt.Errorf("%q %w", f.Name(), ErrChanged)
	}
	return n, readErr
}

// Check fails unless the file is still as it was opened, and ends at its size.
func (f File) Check() error {
	switch n, err := f.ReadAt(make([]byte, 1), f.Size()); {
	case n > 0:
		return fmt.Errorf("%s does not have the size that its file system gives", f.Path())
	case errors.Is(err, io.EOF):
		return nil
	default:
		return err
	}
}

// Package reread repeats a read that the disk refuses, so that nothing is judged damaged on one try.
package reread

import (
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Tries is how often a read is made before its failure counts.
	Tries = 3
	pause = 5 * time.Millisecond
)

// Refused reports whether the disk has returned nothing, which unlike wrong or missing bytes may pass.
func Refused(err error) bool {
	failure, ok := errors.AsType[*fs.PathError](err)
	return ok && failure.Op == "read" && !errors.Is(err, fs.ErrClosed)
}

// FS is a disk whose Open returns files that do so.
type FS struct{ vfs.FS }

// Open implements vfs.FS.
func (d FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return file{opened}, nil
}

type file struct{ vfs.File }

func (f file) Read(p []byte) (int, error) {
	return persist(func(done int) (int, error) { return f.File.Read(p[done:]) })
}

func (f file) ReadAt(p []byte, offset int64) (int, error) { return At(f.File, p, offset) }

// At is ReadAt, for any file.
func At(f io.ReaderAt, p []byte, offset int64) (int, error) {
	return persist(func(done int) (int, error) { return f.ReadAt(p[done:], offset+int64(done)) })
}

func persist(readRest func(done int) (int, error)) (done int, _ error) {
	for try := 1; ; try++ {
		n, err := readRest(done)
		if done += n; err == nil || try == Tries || !Refused(err) {
			return done, err
		}
		time.Sleep(pause)
	}
}

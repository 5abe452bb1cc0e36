package reporter

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"filippo.io/age"

	"lanternpost/internal/base/config"
)

// spoolLife is longer than any answer takes to leave.
const spoolLife = 24 * time.Hour

// Spool holds an answer's files on disk, since sealing reads them several times. Its key is only in memory, so a kill leaves nothing to read.
type Spool struct {
	file *os.File
	key  *age.HybridIdentity
	end  int64
}

// Spool returns an empty one, which the caller closes.
func (d *Desk) Spool() (*Spool, error) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(d.dir, spoolFiles)
	if err != nil {
		return nil, err
	}
	return &Spool{file: file, key: key}, nil
}

// Add returns a copy of content, which lasts until Close. After a failure the spool takes no more.
func (s *Spool) Add(content io.Reader) (_ io.ReaderAt, size int64, _ error) {
	sealing, err := age.Encrypt(s.file, s.key.Recipient())
	if err != nil {
		return nil, 0, err
	} else if _, err := io.Copy(sealing, content); err != nil {
		return nil, 0, err
	} else if err := sealing.Close(); err != nil {
		return nil, 0, err
	}
	start := s.end
	if s.end, err = s.file.Seek(0, io.SeekCurrent); err != nil {
		return nil, 0, err
	}
	opened, size, err := age.DecryptReaderAt(io.NewSectionReader(s.file, start, s.end-start), s.end-start, s.key)
	return io.NewSectionReader(opened, 0, size), size, err
}

// Close removes it.
func (s *Spool) Close() error {
	err := s.file.Close()
	_ = os.Remove(s.file.Name()) // another command may have, and otherwise the next does
	return err
}

// removeSpools removes those that a killed program has left. A program that has one open can still read it.
// An earlier release's are in the clear, so it first overwrites any that can no longer be in use.
func (d *Desk) removeSpools() {
	names, _ := fs.Glob(os.DirFS(d.dir), spoolFiles) // the pattern is sound
	for _, name := range names {
		path, remove := filepath.Join(d.dir, name), os.Remove
		if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > spoolLife {
			remove = config.Erase
		}
		_ = remove(path) // or else the next command does
	}
}

package config

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"
)

const noteSuffix = ".note"

// Note is a hidden file beside another, which takes only one sync to cancel. Erase erases it too.
type Note struct {
	Name   string // one word
	Beside string
}

func (n Note) path() string { return Hidden(n.Beside, n.Name+noteSuffix) }

// Notes lists the notes beside path.
func Notes(path string) (notes []Note, _ error) {
	files, err := hiddenFiles(path, noteSuffix)
	for _, file := range files {
		_, name := splitHidden(file, noteSuffix)
		notes = append(notes, Note{name, path})
	}
	return notes, err
}

// Write returns once a new note is on disk. A crash can leave only the start of it.
func (n Note) Write(content []byte) error {
	return n.Fill(func(to io.Writer) error { _, err := to.Write(content); return err })
}

// Fill is Write for content of any size.
func (n Note) Fill(write func(io.Writer) error) error {
	file, err := os.OpenFile(n.path(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Sync(), file.Close(), SyncDir(filepath.Dir(n.path())))
}

// FillWhole is Fill for a note that must have its name only once it is whole. A crash can leave one whose name goes on with "-part".
func (n Note) FillWhole(write func(io.Writer) error) error {
	part := Note{n.Name + "-part", n.Beside}
	if err := part.Remove(); err != nil {
		return err
	} else if err := part.Fill(write); err != nil {
		return errors.Join(err, part.Remove())
	}
	return part.MoveTo(n)
}

// MoveTo puts the note in another's place.
func (n Note) MoveTo(other Note) error {
	return errors.Join(os.Rename(n.path(), other.path()), SyncDir(filepath.Dir(other.path())))
}

// Read returns what the note holds.
func (n Note) Read() ([]byte, error) { return os.ReadFile(n.path()) }

// Open opens the note for reading.
func (n Note) Open() (*os.File, error) { return os.Open(n.path()) }

// Age returns the time since it was written, or zero if that is not known.
func (n Note) Age() time.Duration {
	info, err := os.Stat(n.path())
	if err != nil {
		return 0
	}
	return time.Since(info.ModTime())
}

// Blank returns once zeros are on disk in place of the note.
func (n Note) Blank() error { return blank(n.path()) }

// Cut returns once only its start is on disk. Unlike a new name, that needs no room.
func (n Note) Cut(size int64) error {
	file, err := os.OpenFile(n.path(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Sync(), file.Close())
}

// Remove takes away its name, which a power cut may bring back.
func (n Note) Remove() error { return remove(n.path()) }

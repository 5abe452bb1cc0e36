// Package folder saves the files among a source's replies, so that only a whole one has its name.
package folder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
	"lanternpost/internal/message/sourceside"
)

// Prefix starts the name of a reply's file. The end of its ID keeps apart the files of two conversations.
func Prefix(number uint64, id message.Hash) string {
	return fmt.Sprintf("reply-%d-%x", number, id[len(id)-4:])
}

// Fetch downloads a reply's file.
type Fetch func(to sourceside.Destination) error

// Save saves a reply's file in a folder, and has the inbox record that. It returns the
// file's path if the file is whole, which it can be although the inbox has not answered.
// There is no path and no error if the inbox has deleted the file.
func Save(into, prefix, name string, size int64, fetch Fetch) ([]string, error) {
	path := pathOf(into, prefix, name)
	if err := finishIfWhole(path); err != nil {
		return nil, err
	}
	if exists(path) && !isFile(path) {
		return nil, inTheWay(path)
	}
	var to sourceside.Destination = &savedFile{size: size}
	var part *partialFile
	if !exists(path) {
		opened, err := os.OpenFile(path+partSuffix, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		part = &partialFile{File: opened, final: path, size: size}
		to = part
	}
	err := fetch(to)
	if part != nil {
		if err == nil && !part.ended { // an earlier run's, which matches the inbox's digest
			err = part.finish()
		}
		_ = part.Close() // a finished one is closed already
	}
	// Only a whole file has its final name, so an unchecked one is either that or a spoilt part.
	if err == nil || errors.Is(err, message.ErrRemoved) || errors.Is(err, sourceside.ErrUnchecked) {
		err = dropPart(path)
	}
	if !exists(path) {
		return nil, err
	}
	return []string{path}, err
}

// Confirm has the inbox record a download that an earlier run finished.
func Confirm(size int64, fetch Fetch) error {
	err := fetch(&savedFile{size: size})
	if errors.Is(err, message.ErrRemoved) || errors.Is(err, sourceside.ErrUnchecked) {
		return nil
	}
	return err
}

func inTheWay(path string) error {
	return fmt.Errorf("%s is in the way, and is neither a file nor a link to one", inert.Line(path))
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func isFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// EarlierCopies returns the paths of what an earlier run saved of a reply that has since been deleted. It removes a copy
// that can now never be whole. If the inbox has forgotten the reply's code, they are those of any reply with its number.
func EarlierCopies(into string, number uint64, id message.Hash) (paths []string, _ error) {
	prefix, forgotten := Prefix(number, id), id == message.Hash{}
	if forgotten {
		prefix = fmt.Sprintf("reply-%d-", number)
	}
	entries, err := os.ReadDir(into)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) {
			continue
		}
		path := filepath.Join(into, strings.TrimSuffix(entry.Name(), partSuffix))
		if err = errors.Join(err, finishIfWhole(path)); isFile(path) {
			paths = append(paths, path)
		} else if err == nil && !forgotten {
			err = dropPart(path)
		}
	}
	return slices.Compact(paths), err
}

// savedFile stands in for a file that an earlier run saved, perhaps without the inbox's hearing
// of it. Downloading to it fetches only the file's end, and leaves the source's copy alone.
type savedFile struct{ size, offset int64 }

func (*savedFile) Write(p []byte) (int, error) { return len(p), nil }
func (*savedFile) Sync() error                 { return nil }

func (f *savedFile) Seek(offset int64, whence int) (int64, error) {
	f.offset = offset + [...]int64{io.SeekStart: 0, io.SeekCurrent: f.offset, io.SeekEnd: f.size}[whence]
	return f.offset, nil
}

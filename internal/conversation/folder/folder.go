// Package folder saves the files among a source's replies, so that only a whole one has its name.
package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
)

// Prefix starts the name of a reply's file. The end of its ID keeps apart the files of two conversations.
func Prefix(number uint64, id message.Hash) string {
	return fmt.Sprintf("reply-%d-%x", number, id[len(id)-4:])
}

// Fetch downloads a reply's file.
type Fetch func(to message.Destination) error

// Save saves a reply's file in a folder, unless an earlier run has. It returns the file's path if the file is whole.
// There is no path and no error if the inbox has deleted the file.
func Save(into, prefix, name string, size int64, fetch Fetch) ([]string, error) {
	path := pathOf(into, prefix, name)
	if err := finishIfWhole(path); err != nil {
		return nil, err
	} else if isFile(path) { // that run may have been killed before the name was on disk
		return []string{path}, errors.Join(config.SyncDir(into), dropPart(path))
	} else if exists(path) {
		return nil, inTheWay(path)
	}
	opened, err := os.OpenFile(path+partSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	part := &partialFile{File: opened, final: path, size: size}
	if err = fetch(part); err == nil && !part.ended { // an earlier run's, which matches the inbox's digest
		err = part.finish()
	}
	_ = part.Close()                                                                // a finished one is closed already
	if errors.Is(err, message.ErrRemoved) || errors.Is(err, message.ErrUnchecked) { // a whole part would have had its own digest
		return nil, dropPart(path)
	} else if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) { // the conversation may need that room to send
		return nil, errors.Join(err, dropPart(path))
	} else if err != nil {
		return nil, err
	} else if _, err := os.Stat(path); err != nil { // its disk has been pulled, or it was moved
		return nil, err
	}
	return []string{path}, nil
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

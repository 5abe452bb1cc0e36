// Package folder saves the files among a source's replies, so that only a whole one has its name.
package folder

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
)

// codeSize is how many of the last digits of a reply's ID people see. A file's name has twice as many, which no two replies share.
const codeSize = 8

// Code returns the short form of a reply's ID.
func Code(id string) string { return id[max(0, len(id)-codeSize):] }

// Prefix starts the name of a reply's file.
func Prefix(id message.Hash) string { return fmt.Sprintf("reply-%x", id[len(id)-codeSize:]) }

// savedName matches the start of a reply's file, whole or not. Earlier releases put a number and the code there.
var savedName = regexp.MustCompile(`^(unopened-)?(reply-(?:[0-9a-f]{16}|\d{1,12}-([0-9a-f]{8})))(?:-|$|\.part$)`)

// Folder is a folder as it was when it was opened. It is safe for concurrent use.
type Folder struct {
	path     string
	numbered map[string]string   // from a code to the prefix that an earlier release gave it
	files    map[string][]string // by prefix, without envelopes
}

// Open lists what earlier runs have saved in a folder.
func Open(path string) (*Folder, error) {
	entries, err := os.ReadDir(path)
	f := &Folder{path, map[string]string{}, map[string][]string{}}
	for _, entry := range entries {
		match := savedName.FindStringSubmatch(entry.Name())
		if match == nil {
			continue
		}
		isEnvelope, prefix, code := match[1] != "", match[2], match[3]
		if f.numbered[code] = prefix; !isEnvelope {
			f.files[prefix] = append(f.files[prefix], strings.TrimSuffix(entry.Name(), partSuffix))
		}
	}
	return f, err
}

func (f *Folder) prefixOf(id message.Hash) string {
	prefix := Prefix(id)
	return cmp.Or(f.numbered[Code(prefix)], prefix)
}

// Save is the package's Save, under the name of the reply with an ID.
func (f *Folder) Save(id message.Hash, name string, size int64, fetch Fetch) (string, error) {
	return Save(f.path, f.prefixOf(id), name, size, fetch)
}

// Fetch downloads a reply's file.
type Fetch func(to message.Destination) error

// Save saves a reply's file in a folder, unless an earlier run has. It returns the file's path if the file is whole.
// There is no path and no error if the inbox has deleted the file.
func Save(into, prefix, name string, size int64, fetch Fetch) (string, error) {
	path := pathOf(into, prefix, name)
	if err := finishIfWhole(path); err != nil {
		return "", err
	} else if isFile(path) { // that run may have been killed before the name was on disk
		return path, errors.Join(config.SyncDir(into), dropPart(path))
	} else if exists(path) {
		return "", inTheWay(path)
	}
	opened, err := os.OpenFile(path+partSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	part := &partialFile{File: opened, final: path, size: size}
	if err = fetch(part); err == nil && !part.ended { // an earlier run's, which matches the inbox's digest
		err = part.finish()
	}
	_ = part.Close()                                                                // a finished one is closed already
	if errors.Is(err, message.ErrRemoved) || errors.Is(err, message.ErrUnchecked) { // a whole part would have had its own digest
		return "", dropPart(path)
	} else if IsFull(err) { // the conversation may need that room to send
		return "", errors.Join(err, dropPart(path))
	} else if err != nil {
		return "", err
	} else if _, err := os.Stat(path); err != nil { // its disk has been pulled, or it was moved
		return "", err
	}
	return path, nil
}

// IsFull reports whether a write has failed for lack of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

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

// EarlierCopy returns the path of what an earlier run saved of a reply that has since been deleted, if there is one.
// It removes a copy that can now never be whole.
func (f *Folder) EarlierCopy(id message.Hash) (found string, _ error) {
	for _, name := range f.files[f.prefixOf(id)] {
		path := filepath.Join(f.path, name)
		if err := finishIfWhole(path); err != nil {
			return "", err
		} else if isFile(path) {
			found = path
		} else if err := dropPart(path); err != nil {
			return "", err
		}
	}
	return found, nil
}

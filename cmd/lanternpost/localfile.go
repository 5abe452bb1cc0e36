package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lanternpost/internal/base/inert"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

var errFileChanged = errors.New("changed while it was being sent")

// localFile is a file to send. Reading fails once it has changed, so that neither
// a mix of two versions nor the start of a growing file is ever called saved.
type localFile struct {
	*os.File
	info os.FileInfo
}

func (f localFile) name() string { return filepath.Base(f.Name()) }

// ReadAt implements io.ReaderAt.
func (f localFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	if now, statErr := f.Stat(); statErr == nil && (now.Size() != f.info.Size() || !now.ModTime().Equal(f.info.ModTime())) {
		return 0, fmt.Errorf("%s %w", inert.Line(f.name()), errFileChanged)
	}
	return n, err
}

// openFiles opens each path once, however often it is named.
func openFiles(paths []string) (files []localFile, err error) {
	if len(paths) > conversation.MaxFiles {
		return nil, fmt.Errorf("one command takes at most %d files: put them in an archive", conversation.MaxFiles)
	}
	for i, path := range paths {
		if slices.Contains(paths[:i], path) {
			continue
		}
		file, err := openFile(path)
		if err != nil {
			closeFiles(files)
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

func openFile(path string) (localFile, error) {
	info, err := os.Stat(path) // first, since opening a pipe would block
	if err != nil {
		return localFile{}, err
	} else if !info.Mode().IsRegular() {
		return localFile{}, fmt.Errorf("%s is not an ordinary file", path)
	} else if len(filepath.Base(path)) > message.MaxNameSize {
		return localFile{}, fmt.Errorf("the name of %s is longer than %d bytes: give it a shorter one", path, message.MaxNameSize)
	}
	file, err := os.Open(path)
	return localFile{file, info}, err
}

func pathsOf(files []localFile) (paths []string) {
	for _, file := range files {
		paths = append(paths, file.Name())
	}
	return paths
}

func closeFiles(files []localFile) {
	for _, file := range files {
		_ = file.Close() // it was only read
	}
}

// readTextBeside is readText for an argument that may be left out: then there is
// no text if there are files, and otherwise it is on standard input.
func readTextBeside(ctx context.Context, argument *string, files []localFile) ([]byte, error) {
	switch {
	case argument != nil:
		return readText(ctx, *argument)
	case len(files) == 0:
		return readText(ctx, "-")
	}
	return nil, nil
}

func showFile(name string, size int64) string {
	return fmt.Sprintf("%s (%s)", inert.Line(name), showSize(size))
}

// fileLine stands for a file among a conversation's texts.
func fileLine(name string, size int64) string {
	return inert.Fold(fmt.Sprintf("  file, %s: %s", showSize(size), inert.Line(name)), columns())
}

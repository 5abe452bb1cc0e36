package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/steady"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// openFiles opens each path once, however often it is named.
func openFiles(paths []string) (files []steady.File, err error) {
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

func openFile(path string) (steady.File, error) {
	if len(filepath.Base(path)) > message.MaxNameSize {
		return steady.File{}, fmt.Errorf("the name of %s is longer than %d bytes: give it a shorter one", path, message.MaxNameSize)
	}
	return steady.Open(path)
}

func pathsOf(files []steady.File) (paths []string) {
	for _, file := range files {
		paths = append(paths, file.Path())
	}
	return paths
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func closeFiles(files []steady.File) {
	for _, file := range files {
		_ = file.Close() // it was only read
	}
}

func showFile(name string, size int64) string {
	return fmt.Sprintf("%s (%s)", inert.Name(name), showSize(size))
}

// fileLine stands for a file among a conversation's texts.
func fileLine(name string, size int64) string {
	return inert.Fold(fmt.Sprintf("  file, %s: %s", showSize(size), inert.Name(name)), columns())
}

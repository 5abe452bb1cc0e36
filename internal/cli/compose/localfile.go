// Package compose reads the texts, files and invitations that sources and reporters give to commands.
package compose

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/base/steady"
	"lanternpost/internal/cli/console"
	"lanternpost/internal/conversation"
	"lanternpost/internal/message"
)

// OpenFiles opens each path once, however often it is named.
func OpenFiles(paths []string) (files []steady.File, err error) {
	if len(paths) > conversation.MaxFiles {
		return nil, fmt.Errorf("one command takes at most %d files: put them in an archive", conversation.MaxFiles)
	}
	for i, path := range paths {
		if slices.Contains(paths[:i], path) {
			continue
		}
		file, err := openFile(len(files), path)
		if err != nil {
			CloseFiles(files)
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

func openFile(others int, path string) (steady.File, error) {
	if len(filepath.Base(path)) > message.MaxNameSize {
		return steady.File{}, fmt.Errorf("the name of %s is longer than %d bytes: give it a shorter one", path, message.MaxNameSize)
	}
	return steady.OpenAfter(others, path)
}

func pathsOf(files []steady.File) (paths []string) {
	for _, file := range files {
		paths = append(paths, file.Path())
	}
	return paths
}

func Exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

func CloseFiles(files []steady.File) {
	for _, file := range files {
		_ = file.Close() // it was only read
	}
}

func ShowFile(name string, size int64) string {
	return fmt.Sprintf("%s (%s)", inert.Name(name), console.Size(size))
}

// FileLine stands for a file among a conversation's texts.
func FileLine(name string, size int64) string {
	return inert.Fold(fmt.Sprintf("  file, %s: %s", console.Size(size), inert.Name(name)), console.Columns())
}

// MakeFolder makes sure of the folder that --into names, if it names one.
func MakeFolder(path string) error {
	if path == "" {
		return nil
	} else if info, err := os.Stat(path); err == nil && !info.IsDir() {
		return fmt.Errorf("--into: %s is a file, not a folder", path)
	}
	return config.MakeDir(path)
}

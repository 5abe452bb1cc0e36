// Package compose has what the commands of sources and newsrooms share: it reads the texts, files
// and bridges that they are given, and shows an invitation in the same words to both.
package compose

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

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
		file, err := openFile(path)
		if err != nil {
			CloseFiles(files)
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

func CloseFiles(files []steady.File) {
	for _, file := range files {
		_ = file.Close() // it was only read
	}
}

// ReadTextBeside is readText for an argument that may be left out: then there is
// no text if there are files, and otherwise it is on standard input.
func ReadTextBeside(ctx context.Context, argument *string, files []steady.File) ([]byte, error) {
	switch {
	case argument != nil:
		if err := checkNotPath(*argument, pathsOf(files)); err != nil {
			return nil, err
		}
		return readText(ctx, *argument)
	case len(files) == 0:
		return readText(ctx, "-")
	}
	return nil, nil
}

// readText returns a message given as an argument, or for "-" on standard input.
func readText(ctx context.Context, argument string) (text []byte, err error) {
	text = []byte(argument)
	if argument == "-" {
		if console.IsTerminal(os.Stdin) {
			fmt.Fprintln(os.Stderr, "Type the message, then press Enter and Ctrl-D.")
		}
		text, err = console.Interruptible(ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(os.Stdin, message.MaxSize+1)) })
		if console.IsTerminal(os.Stdin) && err == nil {
			err = checkTyped(text)
		}
	}
	switch {
	case err == nil && len(text) == 0:
		return nil, errors.New("the message is empty")
	case len(text) > message.MaxSize:
		return nil, fmt.Errorf("%w: attach it with --file", message.ErrTooLarge)
	}
	return text, err
}

// checkTyped refuses what the terminal may have cut. It keeps only so much of a line, though it shows the rest.
func checkTyped(text []byte) error {
	longest := 1022 // with its line break; macOS and the BSDs keep 1,024 bytes
	if runtime.GOOS == "linux" {
		longest = 4094
	}
	for line := range bytes.Lines(text) {
		if len(line) > longest {
			return fmt.Errorf("a line is longer than the %d bytes that a terminal is sure to pass on, so nothing was sent. "+
				"Break it into shorter lines, or put the text in a file and give that with < FILE", longest)
		}
	}
	return nil
}

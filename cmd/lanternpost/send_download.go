package main

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
	"lanternpost/internal/message"
)

// partSuffix ends the name of a file that is not whole yet.
const partSuffix = ".part"

// savedPrefix starts the name of a reply's file. The random end of its position keeps apart the files of two conversations.
func savedPrefix(reply message.Position) string {
	return fmt.Sprintf("reply-%d-%s", reply.Number, hex.EncodeToString(reply.Hash[len(reply.Hash)-4:]))
}

// download saves a reply's file in a folder, and has the inbox record that. It returns the
// file's path if the file is whole, which it can be although the inbox has not answered.
// The path is "" and the error nil if the inbox has deleted the file.
func (l *line) download(ctx context.Context, file lanternpost.File, prefix, into string) (string, error) {
	path := filepath.Join(into, inert.FileName(prefix, file.Name))
	if strings.HasSuffix(path, partSuffix) {
		path += "_" // or it would pass for one that is not whole
	}
	var to lanternpost.Destination = &savedFile{size: file.Size}
	closePart := func() error { return nil }
	if !exists(path) {
		part, err := os.OpenFile(path+partSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return "", err
		}
		to, closePart = partialFile{part, path, file.Size}, part.Close
	}
	err := l.transfer(ctx, file.Name, file.Size, func(ctx context.Context, report func(int64)) error {
		return l.Download(ctx, file, to, report)
	})
	_ = closePart() // a finished one is closed already
	if errors.Is(err, lanternpost.ErrRemoved) {
		_, err = os.Remove(path+partSuffix), nil
	}
	if !exists(path) {
		path = ""
	}
	return path, err
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// earlierCopy returns the path of what an earlier run saved of a reply that has since
// been deleted, or "" if there is none. It removes a copy that can now never be whole.
func earlierCopy(prefix, into string) (path string) {
	entries, _ := os.ReadDir(into)
	for _, entry := range entries {
		switch name := entry.Name(); {
		case !strings.HasPrefix(name, prefix):
		case strings.HasSuffix(name, partSuffix):
			_ = os.Remove(filepath.Join(into, name))
		default:
			path = filepath.Join(into, name)
		}
	}
	return path
}

// partialFile takes its final name at its last sync, which is before the inbox hears that it is taken.
type partialFile struct {
	*os.File
	final string
	size  int64
}

// Sync implements lanternpost.Destination.
func (p partialFile) Sync() error {
	written, err := p.Seek(0, io.SeekCurrent)
	if err := errors.Join(err, p.File.Sync()); err != nil || written < p.size {
		return err
	}
	return errors.Join(p.Close(), os.Rename(p.Name(), p.final), config.SyncDir(filepath.Dir(p.final)))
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

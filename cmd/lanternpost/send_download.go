package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"lanternpost"
	"lanternpost/internal/base/config"
	"lanternpost/internal/base/inert"
)

// download saves a reply's file in a folder, unless an earlier run has, and returns its path.
func (s source) download(ctx context.Context, stream *lanternpost.Stream, reply lanternpost.Reply, into string) (string, error) {
	file := *reply.File
	// The ID's random end keeps apart the files of two conversations.
	path := filepath.Join(into, inert.FileName(fmt.Sprintf("reply-%d-%s", reply.Number, file.ID[len(file.ID)-8:]), file.Name))
	done, err := s.takeTurn(ctx, "download")
	if err != nil {
		return "", err
	}
	defer done()
	if _, err := os.Lstat(path); err == nil {
		return path, nil
	}
	part, err := os.OpenFile(path+".part", os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	err = transfer(ctx, file.Name, file.Size, s.timeout, func(ctx context.Context, report func(int64)) error {
		return stream.Download(ctx, file, partialFile{part, path, file.Size}, report)
	})
	_ = part.Close() // a finished one is closed already
	if errors.Is(err, lanternpost.ErrRemoved) {
		_ = os.Remove(part.Name())
	}
	return path, err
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

package lanternpost

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"path/filepath"

	"lanternpost/internal/base/config"
	"lanternpost/internal/message"
)

// File is a file that the service has sent. It can be stored, and downloaded later.
type File struct {
	Name string // whatever the service chose, so not a safe path
	Size int64
	ID   string // names it within its stream
}

func publicFile(file *message.File) *File {
	if file == nil {
		return nil
	}
	return &File{file.Name, file.Size, hex.EncodeToString(message.Encode(nil, file.Reply))}
}

// Destination is where a download goes. An *os.File is one, unless it was opened to append.
type Destination interface {
	io.WriteSeeker
	// Sync returns once what was written would survive a crash.
	Sync() error
}

// Download fetches a file on a circuit of its own, so that messages and replies do not
// wait behind it, and carries on through broken circuits. If to already holds the file's
// start, it goes on from there. progress, if set, is told how many bytes to holds.
//
// It returns nil once to is whole and synced. Only then does the service see the file as
// taken, whatever Keep was told. If to is not whole, it returns ErrRemoved when the service has
// deleted the file, and ErrInboxLost when a restore has. After any other error, call it again,
// even if to is whole.
func (s *Stream) Download(ctx context.Context, file File, to Destination, progress func(have int64)) error {
	raw, _ := hex.DecodeString(file.ID)
	reply, extra, err := message.Decode[message.Position](raw)
	if err != nil || len(extra) > 0 || reply.Number == 0 {
		return errors.New("the file's ID is not one that Receive gave")
	}
	return s.inner.Download(ctx, message.File{Reply: reply, Name: file.Name, Size: file.Size}, to, progress)
}

// DownloadFile is Download to the file at path, which it creates if need be. Use one path
// for each File. After ErrRemoved it deletes the part that it had.
func (s *Stream) DownloadFile(ctx context.Context, file File, path string, progress func(have int64)) error {
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer to.Close() // Download syncs it
	if err := config.SyncDir(filepath.Dir(path)); err != nil {
		return err
	}
	err = s.Download(ctx, file, to, progress)
	if errors.Is(err, ErrRemoved) {
		return errors.Join(err, to.Close(), os.Remove(path))
	}
	return err
}

package messages

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"lanternpost"
	"lanternpost/lab/journal"
	"lanternpost/lab/traffic"
)

// longestDither comes before a download, so that faults can fall between a reply and its file.
const longestDither = time.Second

// download fetches the file that the latest reply announced, unless that is done.
func (s *sender) download(ctx context.Context) error {
	file := s.mark.Fetching // which only this goroutine changes
	if file.ID == "" || !traffic.Sleep(ctx, rand.N(longestDither)) {
		return ctx.Err()
	}
	if err := s.fetch(ctx, file); errors.Is(err, lanternpost.ErrRemoved) || errors.Is(err, lanternpost.ErrInboxLost) {
		s.Note(journal.Event{Kind: journal.FileGone, Stream: s.stream.ID(), Digest: file.Name, Text: err.Error()})
	} else if err != nil {
		return err
	}
	s.lock.Lock()
	defer s.lock.Unlock()
	s.mark.Fetching, s.advanced = lanternpost.File{}, time.Time{}
	s.bookmark()
	return nil
}

// fetch notes a file as soon as all of it has come, since the inbox may then hear of that. Its name is its digest.
func (s *sender) fetch(ctx context.Context, file lanternpost.File) error {
	folder, err := os.MkdirTemp("", "fetched")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	path, fetched := filepath.Join(folder, "file"), journal.Event{Kind: journal.Fetched, Stream: s.stream.ID(), Digest: file.Name}
	if err := s.stream.DownloadFile(ctx, file, path, func(have int64) {
		if have == file.Size {
			s.Note(fetched)
		}
	}); err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if fetched.Digest = journal.Digest(content); err == nil && fetched.Digest != file.Name {
		s.Note(fetched)
	}
	return err
}

package messages

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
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
	to := &memoryFile{synced: func(content []byte) {
		if int64(len(content)) == file.Size {
			s.Note(journal.Event{Kind: journal.Fetched, Stream: s.stream.ID(), Digest: journal.Digest(content)})
		}
	}}
	err := s.stream.Download(ctx, file, to, nil)
	if _, ofStream := errors.AsType[*lanternpost.LossError](err); !ofStream && (errors.Is(err, lanternpost.ErrRemoved) || errors.Is(err, lanternpost.ErrInboxLost)) {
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

// memoryFile is a download's destination.
type memoryFile struct {
	content []byte
	at      int64
	synced  func(content []byte)
}

func (m *memoryFile) Write(p []byte) (int, error) {
	m.content = append(m.content[:m.at], p...)
	m.at += int64(len(p))
	return len(p), nil
}

func (m *memoryFile) Seek(offset int64, whence int) (int64, error) {
	m.at = offset + map[int]int64{io.SeekCurrent: m.at, io.SeekEnd: int64(len(m.content))}[whence]
	return m.at, nil
}

func (m *memoryFile) Sync() error {
	m.synced(m.content)
	return nil
}

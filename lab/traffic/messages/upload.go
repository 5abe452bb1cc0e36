package messages

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"lanternpost"
	"lanternpost/lab/journal"
	"lanternpost/lab/traffic"
)

const (
	meanFileGap     = 2500 * time.Millisecond // between batches, which makes a file a second
	mostFilesAtOnce = 4
)

const filePrefix = "minutes-of-meeting-"

// upload attaches batches of files until the stream's last message is due. A file's content follows from
// its number, so one that is attached again after a restart is the same.
func (s *sender) upload(ctx context.Context) error {
	if s.schedule.FileBytes == 0 || len(s.schedule.Messages) == 0 {
		return nil
	}
	until := s.Zero().Add(s.schedule.Messages[len(s.schedule.Messages)-1].At)
	for traffic.Sleep(ctx, time.Duration(rand.ExpFloat64()*float64(meanFileGap))) && time.Now().Before(until) && !s.isOver() {
		first := s.mark.Attached
		count := 1 + rand.New(rand.NewPCG(uint64(first), uint64(s.mark.ID))).Uint32N(mostFilesAtOnce)
		batch, ctx := errgroup.WithContext(ctx)
		for i := range count {
			batch.Go(func() error { return s.attach(ctx, first+i) })
		}
		if err := batch.Wait(); err != nil {
			return err
		}
		s.lock.Lock()
		s.mark.Attached += count
		s.lock.Unlock()
	}
	return ctx.Err()
}

func (s *sender) attach(ctx context.Context, number uint32) error {
	tag := journal.Tag{Stream: s.mark.ID, Reply: number}
	spread := rand.New(rand.NewPCG(uint64(tag.Stream), uint64(tag.Reply))).NormFloat64()
	name, body := filePrefix+strconv.Itoa(int(tag.Reply)), Frame{Tag: tag}.Body(int(float64(s.schedule.FileBytes)*math.Exp(min(spread, 3))))
	e := journal.Event{Kind: journal.Sent, Stream: s.stream.ID(), Name: name, Digest: journal.Digest(body)}
	s.Note(e)
	_, err := s.stream.Attach(ctx, lanternpost.Attachment{Name: name, ResumeKey: name, Content: bytes.NewReader(body), Size: int64(len(body))})
	if errors.Is(err, lanternpost.ErrRefused) {
		e.Kind = journal.Refused
		s.Note(e)
	}
	if err != nil {
		return err
	}
	e.Kind = journal.Saved
	s.Note(e)
	s.lock.Lock()
	defer s.lock.Unlock()
	s.advanced = time.Time{} // only a state from after the receipt can show that the file is lost
	s.bookmark()
	return nil
}

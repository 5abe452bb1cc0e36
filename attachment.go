package lanternpost

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"

	"lanternpost/internal/base/steady"
	"lanternpost/internal/message"
)

// Attachment is a file to send with [Stream.Attach].
type Attachment struct {
	Name    string // at most 255 bytes
	Content io.ReaderAt
	Size    int64 // how many bytes of Content to send

	// ResumeKey, if set, names the upload within its stream. Attach with the same key sends only what the inbox lacks, and the
	// service gets the file once. Give changed content a new key, or Attach fails with ErrForked.
	ResumeKey string

	// Progress, if set, is told how many bytes are saved so far. It never runs during a read of Content.
	Progress func(saved int64)
}

// Attach sends a file on a circuit beside the stream's own, so that the stream's messages do not wait behind it.
// Once the whole file is saved, which is also when the service first sees it, it returns the number by which a [Loss] names the file.
// Its errors wrap ErrRefused or ErrUnknown.
//
// Calls for files of up to 1 MiB share one circuit and its round trips, and end in any order.
// Eight larger uploads move at once, and the others wait their turn.
func (s *Stream) Attach(ctx context.Context, attachment Attachment) (number uint64, _ error) {
	numbers, err := s.AttachAll(ctx, attachment)
	if err != nil {
		return 0, err
	}
	return numbers[0], nil
}

// AttachAll is Attach for files that the service is to see in order. None waits for the receipt of the one before,
// so they take about as long as one file of their total size. It returns the numbers of those that are saved, and an error is the
// outcome of the next. Unless that is ErrRefused, later ones may be saved too, so repeat them under their ResumeKeys.
// It sends again by itself what a restore takes before it returns.
func (s *Stream) AttachAll(ctx context.Context, attachments ...Attachment) (numbers []uint64, _ error) {
	if len(attachments) == 0 {
		return nil, nil
	}
	s.client.core.health.setAsleep(false)
	files := make([]message.Attachment, len(attachments))
	for i, a := range attachments { // a later run needs a key to go on with each
		files[i] = message.Attachment{Name: a.Name, Content: a.Content, Size: a.Size, ResumeKey: cmp.Or(a.ResumeKey, rand.Text()), Progress: a.Progress}
	}
	var saved fileReceipts
	err := s.through(ctx, func(r *streamRun) (err error) {
		if !s.whileOpen(r, func() { s.receipts.dropOutdated(&saved) }) {
			return ErrStreamClosed
		}
		_, err = r.inner.AttachAll(ctx, files[len(saved.numbers):], func(items []message.Item) {
			s.whileOpen(r, func() { s.receipts.noteFiles(&saved, items) }) // or else a loss may have been worked out without them
		})
		if len(saved.numbers) == len(files) && s.whileOpen(r, func() { numbers = s.receipts.giveOut(&saved) }) {
			return nil
		}
		return cmp.Or(err, ErrStreamClosed)
	})
	if err != nil {
		s.mu.Lock()
		numbers = s.receipts.giveOut(&saved)
		s.mu.Unlock()
	}
	if len(numbers) == len(files) {
		return numbers, nil
	} else if !errors.Is(err, ErrRefused) && !errors.Is(err, ErrUnknown) {
		err = s.latest().inner.RefuseAttachment(files[len(numbers)].ResumeKey, err)
	}
	return numbers, err
}

// AttachFile is Attach, with the Content and Size of the file at path. It fails if the file changes meanwhile.
func (s *Stream) AttachFile(ctx context.Context, path string, attachment Attachment) (number uint64, _ error) {
	file, err := steady.Open(path)
	if err != nil {
		return 0, s.latest().inner.RefuseAttachment(attachment.ResumeKey, err)
	}
	defer file.Close()
	attachment.Content, attachment.Size = file, file.Size()
	return s.Attach(ctx, attachment)
}

package lanternpost

import (
	"context"
	"io"

	"lanternpost/internal/base/steady"
	"lanternpost/internal/message"
)

// Attachment is a file to send with [Stream.Attach].
type Attachment struct {
	Name    string // at most 255 bytes
	Content io.ReaderAt
	Size    int64 // how many bytes of Content to send

	// ResumeKey, if set, names the upload within its stream. Attach with the same
	// key, even from another process, sends only what the inbox lacks, and the
	// service gets the file once. A file of up to 1 MiB is sent from its start until the inbox has said what it holds.
	// If the content has changed since, Attach fails with ErrForked,
	// unless a restore has lost the first. So give changed content a new key.
	// An inbox of an earlier release recognises only the keys of a stream's last 1,024 finished files.
	ResumeKey string

	// Progress, if set, is told how many bytes are saved so far. It never runs during a read of Content.
	Progress func(saved int64)
}

// Attach sends a file on a circuit beside the stream's own, so that the stream's messages do
// not wait behind it, and carries on through broken circuits. It returns nil once
// the whole file is saved, which is also when the service first sees it. Its
// errors wrap ErrRefused or ErrUnknown. From then on the stream's State shows the
// file, so that an inbox that loses it says so.
//
// A [*LossError] is about the stream: attach the file again under the same ResumeKey once that has
// resumed. Calls for files of up to 1 MiB share one circuit and its round trips, and end in any order.
// Eight larger uploads move at once, and the others wait their turn.
func (s *Stream) Attach(ctx context.Context, attachment Attachment) error {
	s.client.core.health.setAsleep(false)
	return s.inner.Attach(ctx, attachment.inner())
}

// AttachAll is Attach for files that the service is to see in order. None waits for the receipt of the one before,
// so they take about as long as one file of their total size. It returns how many are saved, and an error is the
// outcome of the next. Unless that is ErrRefused, later ones may be saved too, so repeat them under their ResumeKeys.
func (s *Stream) AttachAll(ctx context.Context, attachments ...Attachment) (saved int, _ error) {
	s.client.core.health.setAsleep(false)
	files := make([]message.Attachment, len(attachments))
	for i, attachment := range attachments {
		files[i] = attachment.inner()
	}
	return s.inner.AttachAll(ctx, files, nil)
}

// AttachFile is Attach, with the Content and Size of the file at path. It fails if the file changes meanwhile.
func (s *Stream) AttachFile(ctx context.Context, path string, attachment Attachment) error {
	file, err := steady.Open(path)
	if err != nil {
		return s.inner.RefuseAttachment(attachment.ResumeKey, err)
	}
	defer file.Close()
	attachment.Content, attachment.Size = file, file.Size()
	return s.Attach(ctx, attachment)
}

func (a Attachment) inner() message.Attachment {
	return message.Attachment{Name: a.Name, Content: a.Content, Size: a.Size, ResumeKey: a.ResumeKey, Progress: a.Progress}
}

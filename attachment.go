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
	// service gets the file once. That costs one round trip, so a file of up to 64 KiB
	// is sent whole instead. If the content has changed since, Attach fails with ErrForked,
	// unless a restore has lost the first. So give changed content a new key.
	// The inbox recognises the keys of a stream's last 1,024 finished files, and takes an older one for new.
	ResumeKey string

	// Progress, if set, is told how many bytes are saved so far.
	Progress func(saved int64)
}

// Attach sends a file on a circuit of its own, so that the stream's messages do
// not wait behind it, and carries on through broken circuits. It returns nil once
// the whole file is saved, which is also when the service first sees it. Its
// errors wrap ErrRefused or ErrUnknown. From then on the stream's State shows the
// file, so that an inbox that loses it says so.
//
// A [*LossError] is about the stream: attach the file again under the same ResumeKey once that has
// resumed. Eight of a stream's uploads move at once, and the others wait their turn.
func (s *Stream) Attach(ctx context.Context, attachment Attachment) error {
	s.client.core.health.setAsleep(false)
	return s.inner.Attach(ctx, message.Attachment(attachment))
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

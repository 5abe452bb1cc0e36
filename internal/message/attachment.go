package message

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Attachment is a file to send. It travels as a sequence of its own: first its
// size and name, then its chunks.
type Attachment struct {
	Name      string
	Content   io.ReaderAt
	Size      int64
	ResumeKey string            // the same key names the same upload; "" is a new one
	Progress  func(saved int64) // optional
	// Identity, if set, stands for the content in place of its bytes, which differ with each sealing.
	// The file counts as saved once any upload with that identity has been finished.
	Identity string
	// Begun has it ask what the inbox holds however small the files are, since some of them have been saved.
	Begun bool
	// Anew first has the inbox forget an upload under the key that it has removed, or that is unfinished. An earlier release's does nothing.
	Anew bool
}

func (a Attachment) check() error {
	if a.Content == nil || a.Size < 0 || len(a.Name) > MaxNameSize {
		return fmt.Errorf("an attachment needs content, a size, and a name of at most %d bytes", MaxNameSize)
	}
	return nil
}

// checkEmpty sees to it that no receipt for an empty file follows from a size that was left out, or from content that cannot be read.
func (a Attachment) checkEmpty() error {
	read, err := a.Content.ReadAt(make([]byte, 1), 0)
	if read > 0 {
		return errors.New("the attachment has content, but its size is 0")
	}
	return readError(err, true)
}

// readError returns what a read's error means for the upload. whole says that the read gave all that it had to.
func readError(err error, whole bool) error {
	if whole && (err == nil || errors.Is(err, io.EOF)) {
		return nil
	}
	return fmt.Errorf("reading the attachment: %w", cmp.Or(err, io.ErrUnexpectedEOF))
}

// messages returns how many messages carry the attachment.
func (a Attachment) messages() uint64 { return 1 + uint64(Chunks(a.Size)) }

// offset returns how many bytes of content the first n messages hold.
func (a Attachment) offset(n uint64) int64 { return min(a.Size, int64(max(n, 1)-1)*ChunkSize) }

// after returns the message that follows the first n, in spare's memory if it fits.
func (a Attachment) after(n uint64, spare []byte) ([]byte, error) {
	if n == 0 && a.Size == 0 {
		if err := a.checkEmpty(); err != nil {
			return nil, err
		}
	}
	if n == 0 {
		return append(Encode(nil, a.Size), a.Name...), nil
	}
	size := int(a.offset(n+1) - a.offset(n))
	chunk := slices.Grow(spare[:0], size)[:size]
	read, err := a.Content.ReadAt(chunk, a.offset(n))
	return chunk, readError(err, read == len(chunk))
}

func (a Attachment) report(saved uint64) {
	if a.Progress != nil {
		a.Progress(a.offset(saved))
	}
}

package reporter

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// ErrNoTip means that nothing shows the key to which a reply would be sealed.
var ErrNoTip = errors.New("the stream holds no tip that is sealed for you, and an answer needs the key in one")

// ErrUnanswerable means that nothing was sent, and that nothing ever can be.
var ErrUnanswerable = fmt.Errorf("this source cannot be answered, since it has named a false key for its replies%.0w", ErrNoTip)

// ErrDeleted means that a repeat has sent nothing, and that the source never confirmed the reply.
var ErrDeleted = errors.New("it was saved earlier under that key, and was deleted before the source confirmed it. To send it again, use another key")

// Reply seals, signs and posts a text. Under the same key, the same text is saved only once.
func (t *Thread) Reply(ctx context.Context, key string, text []byte) error {
	if len(text) > seal.MaxText {
		return message.ErrTooLarge
	}
	label, err := t.tagged(key, seal.Label{}, bytes.NewReader(text))
	if err != nil {
		return err
	}
	return t.answer(ctx, label, bytes.NewReader(text), func(tag string, write func(io.Writer) error) error {
		var envelope bytes.Buffer
		if err := write(&envelope); err != nil {
			return err
		}
		_, err := t.remote.Proving(t.proof).Post(ctx, inbox.Outgoing{Stream: t.stream, Key: tag, Body: envelope.Bytes()})
		return err
	})
}

// ReplyFile is Reply for a file, which it reads several times and never copies.
func (t *Thread) ReplyFile(ctx context.Context, key, name string, content io.ReaderAt) error {
	file := Enclosure{Attachment: inbox.Attachment{Name: name}, Key: key, Content: content}
	if err := t.labelFile(&file); err != nil {
		return err
	}
	return t.replyFile(ctx, file.label, content)
}

func (t *Thread) replyFile(ctx context.Context, label seal.Label, content io.ReaderAt) error {
	return t.answer(ctx, label, content, func(tag string, write func(io.Writer) error) error {
		file := inbox.Attachment{Name: seal.ReplyFileName(tag)}
		if err := write((*counter)(&file.Size)); err != nil {
			return err
		}
		return message.AtEachPlace(func() error {
			envelope, to := io.Pipe()
			defer envelope.Close()
			go func() { to.CloseWithError(write(to)) }()
			_, err := t.remote.Proving(t.proof).PostFile(ctx, inbox.Outgoing{Stream: t.stream, Key: tag}, file, envelope)
			return err
		})
	})
}

func whole(content io.ReaderAt) io.Reader { return io.NewSectionReader(content, 0, math.MaxInt64) }

// tagged adds the tag, which covers the key and the content.
func (t *Thread) tagged(key string, label seal.Label, content io.ReaderAt) (seal.Label, error) {
	sum := sha256.New()
	fmt.Fprintf(sum, "%s %q %t %q ", t.stream, key, label.IsFile, label.Name)
	if _, err := io.Copy(sum, whole(content)); err != nil {
		return seal.Label{}, err
	}
	label.Tag = t.key.Tag(string(sum.Sum(nil)))
	return label, nil
}

// answer gives post the reply's tag, and what seals it. An earlier reply under that tag
// is the same in another envelope, and the outcome is that reply's.
func (t *Thread) answer(ctx context.Context, label seal.Label, content io.ReaderAt, post func(tag string, write func(io.Writer) error) error) error {
	refusal := t.findAddress(ctx)
	if address, now := t.address, time.Now(); refusal == nil && !address.IsUsable() {
		return ErrUnanswerable
	} else if refusal == nil {
		readers, err := t.desk.mayGet(ctx, t.replyReaders(ctx))
		if err != nil {
			return err
		}
		refusal = post(label.Tag, func(to io.Writer) error { return t.key.SealReply(to, address, label, now, whole(content), readers...) })
	}
	if !errors.Is(refusal, inbox.ErrConflict) && !errors.Is(refusal, ErrNoTip) {
		return refusal
	}
	switch earlier, err := t.remote.KeyedReply(ctx, t.stream, label.Tag); {
	case errors.Is(err, inbox.ErrNotFound) && errors.Is(refusal, ErrNoTip):
		return refusal
	case err != nil:
		return fmt.Errorf("the inbox did not say what became of an earlier reply under that key, which the source may have: %w", err)
	case earlier.Withdrawn && !earlier.Taken:
		return ErrDeleted
	}
	return nil
}

// ReplyReaders is [Thread.Readers] for a Thread that may have opened no tip yet.
func (t *Thread) ReplyReaders(ctx context.Context) []string {
	if len(t.tips) == 0 && t.replyReaders(ctx) == nil {
		return nil
	}
	readers, _ := t.Readers(ctx) // which then are the most that it could have
	return readers
}

// replyReaders opens the tips, and returns their audience.
func (t *Thread) replyReaders(ctx context.Context) seal.Cards {
	if len(t.desk.Colleagues) == 1 || t.openTips(ctx, true) != nil {
		return nil
	}
	return t.audience()
}

func (t *Thread) findAddress(ctx context.Context) error {
	if t.address != (seal.ReturnAddress{}) {
		return nil
	} else if err := t.openTips(ctx, false); t.address == (seal.ReturnAddress{}) {
		return cmp.Or(err, ErrNoTip)
	}
	return nil
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

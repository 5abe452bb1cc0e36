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
	"slices"
	"time"

	"lanternpost/inbox"
	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// ErrNoTip means that nothing shows the key to which a reply would be sealed.
var ErrNoTip = errors.New("the stream holds no tip that is sealed for you, and an answer needs the key in one")

// ErrDeleted means that a repeat has sent nothing, although the source may never have had the reply.
var ErrDeleted = errors.New("it was saved earlier under that key, and has since been deleted. To send it again, use another key")

// Reply seals, signs and posts a text. Under the same key, the same text is saved only once.
func (t *Thread) Reply(ctx context.Context, key string, text []byte) error {
	if len(text) > seal.MaxText {
		return message.ErrTooLarge
	}
	write, tag, _, err := t.prepare(ctx, key, seal.Label{}, bytes.NewReader(text))
	var envelope bytes.Buffer
	if err == nil {
		err = write(&envelope)
	}
	if err != nil {
		return err
	}
	_, err = t.remote.Post(ctx, inbox.Outgoing{Stream: t.stream, Key: tag, Body: envelope.Bytes()})
	return t.unlessHeld(ctx, err, func(held inbox.Reply) bool {
		own, err := t.key.OpenOwnReply(bytes.NewReader(held.Body), t.stream)
		return err == nil && own.Tag == tag
	})
}

// ReplyFile is Reply for a file, which it reads twice and never copies.
func (t *Thread) ReplyFile(ctx context.Context, key, name string, content io.ReaderAt) error {
	write, tag, size, err := t.prepare(ctx, key, seal.Label{IsFile: true, Name: []byte(name)}, content)
	if err != nil {
		return err
	}
	envelope, to := io.Pipe()
	defer envelope.Close()
	go func() { to.CloseWithError(write(to)) }()
	file := inbox.Attachment{Name: seal.ReplyFileName(tag), Size: size}
	_, err = t.remote.PostFile(ctx, inbox.Outgoing{Stream: t.stream, Key: tag}, file, envelope)
	return t.unlessHeld(ctx, err, func(held inbox.Reply) bool { return held.Attachment != nil && held.Attachment.Name == file.Name })
}

// unlessHeld takes a conflict for success, if the inbox can still give the source the earlier
// reply. The tag covers the content, so that is the same in another envelope.
func (t *Thread) unlessHeld(ctx context.Context, refusal error, isEarlier func(inbox.Reply) bool) error {
	if !errors.Is(refusal, inbox.ErrConflict) {
		return refusal
	}
	replies, err := Replies(ctx, t.remote, t.stream)
	if slices.ContainsFunc(replies, isEarlier) {
		return nil
	}
	return cmp.Or(err, ErrDeleted)
}

// prepare seals content once to learn its digest and its envelope's size, and returns what seals it in earnest.
func (t *Thread) prepare(ctx context.Context, key string, label seal.Label, content io.ReaderAt) (write func(io.Writer) error, tag string, size int64, _ error) {
	if t.address == (seal.ReturnAddress{}) {
		if found, err := t.HasTip(ctx); !found {
			return nil, "", 0, cmp.Or(err, ErrNoTip)
		}
	}
	address, now, sum := t.address, time.Now(), sha256.New()
	fmt.Fprintf(sum, "%s %q %t %q ", t.stream, key, label.IsFile, label.Name)
	sealTo := func(to, plain io.Writer) error {
		return t.key.SealReply(to, address, label, now, io.TeeReader(io.NewSectionReader(content, 0, math.MaxInt64), plain))
	}
	label.Tag = t.key.Tag("") // all are of one length
	err := sealTo((*counter)(&size), sum)
	label.Tag = t.key.Tag(string(sum.Sum(nil)))
	return func(to io.Writer) error { return sealTo(to, io.Discard) }, label.Tag, size, err
}

type counter int64

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}

// OpenOwn returns a text that this reporter has sent.
func (t *Thread) OpenOwn(reply inbox.Reply) ([]byte, error) {
	opened, err := t.key.OpenOwnReply(bytes.NewReader(reply.Body), t.stream)
	if err != nil {
		return nil, err
	}
	item, err := itemOf(opened, nil)
	return item.Text, err
}

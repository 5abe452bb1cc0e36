package inbox

import (
	"context"
	"io"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

const (
	// MaxMessageSize is the most bytes in a message or a reply.
	MaxMessageSize = message.MaxSize
	// MaxPage is the most items that one call returns, and what a limit of 0 means.
	// A call also stops once it has about 4 MiB, so only an empty page is the end.
	MaxPage = store.MaxPage
)

type (
	// Place is where a message stands in the order in which its shard saved them. A restore can give it to another.
	Place = store.Place
	// AsOf is a text that says what the inbox had saved at one moment.
	AsOf = store.AsOf
	// Ref names a message by its place, or a reply by its number, for as long as that has the same ID.
	// Its text form is NUMBER-ID, in which the ID's first eight digits are enough.
	Ref = store.Ref
	// MessageID is the lasting name of a message or a reply. Unlike a ref, it stays the same if that is
	// saved again after a restore. Its text form is hexadecimal.
	MessageID = store.MessageID
	// StreamID names a source's stream. Its text form is hexadecimal.
	StreamID = message.StreamID
	// Stream describes a stream.
	Stream = store.Summary
	// Status describes the whole inbox.
	Status = store.Status
)

// Errors of the service's calls.
var (
	ErrNotFound         = store.ErrNotFound
	ErrConflict         = store.ErrConflict
	ErrKeyExpired       = store.ErrKeyExpired
	ErrOutdated         = store.ErrOutdated
	ErrClosed           = store.ErrClosed
	ErrTooLarge   error = message.ErrTooLarge
	ErrFull       error = message.ErrFull
	ErrQuota      error = message.ErrQuota
	ErrExpired    error = message.ErrExpired
	ErrBanned     error = message.ErrBanned
)

// Message is a saved message or attachment. Body and the attachment's name are
// whatever bytes the source chose.
type Message struct {
	Ref        Ref         `json:"ref"`
	Stream     StreamID    `json:"stream"`
	Time       time.Time   `json:"time"`            // rounded down to the setting time_step
	Number     uint64      `json:"number,omitzero"` // within the stream, from 1; 0 for an attachment
	Body       []byte      `json:"body,omitzero"`
	Attachment *Attachment `json:"attachment,omitzero"`
	ID         MessageID   `json:"id"`
	Withheld   bool        `json:"withheld,omitzero"` // it is not sealed, so a reporter's token gets no body and no file's name
}

// Attachment describes a file that has arrived whole.
type Attachment struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

// ParseRef reads the text form of a ref.
func ParseRef(text string) (Ref, error) { return store.ParseRef(text) }

func page(limit int) int {
	if limit <= 0 {
		return MaxPage
	}
	return min(limit, MaxPage)
}

func toMessages(entries []store.Entry, err error) ([]Message, error) {
	messages := make([]Message, len(entries))
	for i, entry := range entries {
		messages[i] = Message{entry.Ref(), entry.Stream, entry.Time, entry.Number, entry.Body, nil, entry.ID, false}
		if entry.Number == 0 {
			messages[i].Body, messages[i].Attachment = nil, &Attachment{string(entry.Body), entry.Size}
		}
	}
	return messages, err
}

// ReadStream returns a stream's messages that follow one, or its first ones for the zero Ref. Its pages promise
// nothing across a restore, so a service reads with [Inbox.Next]. An unknown stream gets ErrNotFound.
func (in *Inbox) ReadStream(ctx context.Context, stream StreamID, after Ref, limit int) ([]Message, error) {
	return using(ctx, in, func(ctx context.Context) ([]Message, error) {
		return toMessages(in.store.ReadStream(ctx, stream, after, page(limit)))
	})
}

// File is an attachment that is open for reading.
type File struct {
	Attachment
	io.ReadCloser
}

// OpenAttachment opens an attachment. ctx covers the reading too.
func (in *Inbox) OpenAttachment(ctx context.Context, ref Ref) (*File, error) {
	return using(ctx, in, func(call context.Context) (*File, error) {
		entry, err := in.store.Attachment(call, ref)
		if err != nil {
			return nil, err
		}
		content := &store.PieceReader{Size: entry.Size, Piece: func(index int64) ([]byte, error) {
			return using(ctx, in, func(ctx context.Context) ([]byte, error) { return in.store.Chunk(ctx, entry, index) })
		}}
		return &File{Attachment{string(entry.Body), entry.Size}, io.NopCloser(content)}, nil
	})
}

// Streams returns the streams whose IDs follow after. The zero ID is before all.
func (in *Inbox) Streams(ctx context.Context, after StreamID, limit int) ([]Stream, error) {
	return using(ctx, in, func(ctx context.Context) ([]Stream, error) { return in.store.Streams(ctx, after, page(limit)) })
}

// Status returns the inbox's totals.
func (in *Inbox) Status(ctx context.Context) (Status, error) { return using(ctx, in, in.store.Status) }

// Delete deletes a message or an attachment. A source's retry does not bring it back.
func (in *Inbox) Delete(ctx context.Context, ref Ref) error {
	in.beat.noteCall()
	return in.change(ctx, func(ctx context.Context) error { return in.store.Delete(ctx, ref) })
}

// DeleteStream deletes a stream's messages, its unfinished attachments, and its replies. A reply
// that the source has yet to take is deleted as soon as it is taken. The source can write again.
// If the stream is banned and has left 128 KiB or more to recognise its retries, that is freed too, and the ban is then final.
func (in *Inbox) DeleteStream(ctx context.Context, stream StreamID) error {
	return in.deleteStream(ctx, stream, false, "")
}

// DeleteAllButMessages is DeleteStream, but spares the messages and whole attachments, one of which may have just come.
func (in *Inbox) DeleteAllButMessages(ctx context.Context, stream StreamID) error {
	return in.deleteStream(ctx, stream, true, "")
}

func (in *Inbox) deleteStream(ctx context.Context, stream StreamID, keepMessages bool, asOf store.AsOf) error {
	return in.change(ctx, func(ctx context.Context) error { return in.store.DeleteStreamAsOf(ctx, stream, keepMessages, asOf) })
}

// Ban refuses all of a stream's connections, those that are open too, or lifts that. It
// deletes nothing, and works on a stream that has yet to connect.
func (in *Inbox) Ban(ctx context.Context, stream StreamID, banned bool) error {
	return in.ban(ctx, stream, banned, "")
}

func (in *Inbox) ban(ctx context.Context, stream StreamID, banned bool, asOf store.AsOf) error {
	return in.change(ctx, func(ctx context.Context) error { return in.store.BanAsOf(ctx, stream, banned, asOf) })
}

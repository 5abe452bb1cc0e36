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
	MaxPage = 1000
	// Newest is past every cursor, for DeleteStream.
	Newest = store.Newest
	// PresentReply stands in for a reply's key after [ErrNumberReused], and names whichever reply has the number now.
	PresentReply = store.PresentReply
)

type (
	// Cursor is a place in the order in which messages were saved. Cursors only
	// grow, with gaps, and stay below 2^53. Zero is before everything. With several databases,
	// the order of two streams' messages is exact only if the service read the log between them.
	Cursor = store.Cursor
	// MessageID names a message. Unlike its cursor, it stays the same if the message is saved
	// again after a restore. Its text form is hexadecimal.
	MessageID = store.MessageID
	// StreamID names a source's stream. Its text form is hexadecimal.
	StreamID = message.StreamID
	// Stream describes a stream.
	Stream = store.Summary
	// Status describes the whole inbox.
	Status = store.Status
	// LostError is the answer to a cursor that the inbox cannot go on from, as after
	// it came back with an old or empty disk.
	LostError = store.LostError
)

// Errors of the service's calls.
var (
	ErrNotFound           = store.ErrNotFound
	ErrConflict           = store.ErrConflict
	ErrNumberReused       = store.ErrNumberReused
	ErrClosed             = store.ErrClosed
	ErrTooLarge     error = message.ErrTooLarge
	ErrFull         error = message.ErrFull
	ErrQuota        error = message.ErrQuota
	ErrExpired      error = message.ErrExpired
	ErrBanned       error = message.ErrBanned
)

// Message is a saved message or attachment. Body and the attachment's name are
// whatever bytes the source chose.
type Message struct {
	Cursor     Cursor      `json:"cursor"`
	Stream     StreamID    `json:"stream"`
	Time       time.Time   `json:"time"`
	Number     uint64      `json:"number,omitzero"` // within the stream, from 1; 0 for an attachment
	Body       []byte      `json:"body,omitzero"`
	Attachment *Attachment `json:"attachment,omitzero"`
	ID         MessageID   `json:"id"`
}

// Attachment describes a file that has arrived whole.
type Attachment struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
}

func page(limit int) int {
	if limit <= 0 {
		return MaxPage
	}
	return min(limit, MaxPage)
}

// nextMessages is toMessages, for a service that follows the log.
func (in *Inbox) nextMessages(entries []store.Entry, err error) ([]Message, error) {
	if len(entries) > 0 {
		in.beat.noteRead(entries[0].Time)
	}
	return toMessages(entries, err)
}

func toMessages(entries []store.Entry, err error) ([]Message, error) {
	messages := make([]Message, len(entries))
	for i, entry := range entries {
		messages[i] = Message{entry.Cursor, entry.Stream, entry.Time, entry.Number, entry.Body, nil, entry.ID}
		if entry.Number == 0 {
			messages[i].Body, messages[i].Attachment = nil, &Attachment{string(entry.Body), entry.Size}
		}
	}
	return messages, err
}

// Read returns the messages that follow a cursor, oldest first. After a [LostError], read on from
// its Resume. To act on each message exactly once, store its ID and its cursor in the same
// transaction as the action, and skip one whose ID is stored already.
func (in *Inbox) Read(ctx context.Context, after Cursor, limit int) ([]Message, error) {
	return using(ctx, in, func(ctx context.Context) ([]Message, error) {
		return in.nextMessages(in.store.Read(ctx, after, page(limit)))
	})
}

// Wait is Read, but waits until there is a message.
func (in *Inbox) Wait(ctx context.Context, after Cursor, limit int) ([]Message, error) {
	return in.await(ctx, nil, func() ([]Message, error) { return in.Read(ctx, after, limit) })
}

// Follow is Wait for a reader with a Bookmark. It also returns a [LostError] if the Bookmark
// has yet to hear that the log has been renumbered.
func (in *Inbox) Follow(ctx context.Context, at Bookmark, limit int) ([]Message, error) {
	messages, err := in.Wait(ctx, at.After, limit)
	return at.checked(ctx, messages, err, in.Status)
}

// await reads until there is a message. Once the time is up, it returns what one more read finds,
// so an empty page is always the store's own answer.
func (in *Inbox) await(ctx context.Context, timeUp <-chan time.Time, read func() ([]Message, error)) ([]Message, error) {
	for {
		grown := in.store.Grown()
		if messages, err := read(); len(messages) > 0 || err != nil {
			return messages, err
		}
		select {
		case <-grown:
		case <-timeUp:
			return read()
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-in.ctx.Done():
			return nil, ErrClosed
		}
	}
}

// ReadStream is Read for one stream. It returns ErrNotFound if the inbox does not know the stream.
func (in *Inbox) ReadStream(ctx context.Context, stream StreamID, after Cursor, limit int) ([]Message, error) {
	return using(ctx, in, func(ctx context.Context) ([]Message, error) {
		return toMessages(in.store.ReadStream(ctx, stream, after, page(limit)))
	})
}

// File is an attachment that is open for reading.
type File struct {
	Attachment
	io.ReadCloser
}

// OpenAttachment opens the attachment at a cursor. ctx covers the reading too.
func (in *Inbox) OpenAttachment(ctx context.Context, cursor Cursor) (*File, error) {
	return using(ctx, in, func(call context.Context) (*File, error) {
		entry, err := in.store.Attachment(call, cursor)
		if err != nil {
			return nil, err
		}
		return &File{Attachment{string(entry.Body), entry.Size}, io.NopCloser(&attachmentReader{ctx: ctx, in: in, entry: entry})}, nil
	})
}

type attachmentReader struct {
	ctx    context.Context
	in     *Inbox
	entry  store.Entry
	next   int64
	unread []byte
}

func (r *attachmentReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		chunk, err := using(r.ctx, r.in, func(ctx context.Context) ([]byte, error) { return r.in.store.Chunk(ctx, r.entry, r.next) })
		if err != nil {
			return 0, err
		}
		r.unread, r.next = chunk, r.next+1
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// Streams returns the streams whose IDs follow after. The zero ID is before all.
func (in *Inbox) Streams(ctx context.Context, after StreamID, limit int) ([]Stream, error) {
	return using(ctx, in, func(ctx context.Context) ([]Stream, error) { return in.store.Streams(ctx, after, page(limit)) })
}

// Status returns the inbox's totals.
func (in *Inbox) Status(ctx context.Context) (Status, error) { return using(ctx, in, in.store.Status) }

// Delete deletes the message or attachment at a cursor. A source's retry does not
// bring it back.
func (in *Inbox) Delete(ctx context.Context, cursor Cursor) error {
	in.beat.noteCall()
	return in.do(ctx, func(ctx context.Context) error { return in.store.Delete(ctx, cursor) })
}

// Trim deletes every message and attachment up to and including a cursor, and the
// replies that were made before the next one. A reply that its source has yet to
// take is deleted as soon as it is taken.
func (in *Inbox) Trim(ctx context.Context, through Cursor) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.Trim(ctx, through) })
}

// TrimFollowed is Trim, through a Bookmark's place.
func (in *Inbox) TrimFollowed(ctx context.Context, at Bookmark) error { return in.Trim(ctx, at.After) }

// DeleteStream deletes a stream's messages up to and including a cursor, its
// unfinished attachments, and its replies. A reply that the source has yet to take is
// deleted as soon as it is taken. The source can write again.
func (in *Inbox) DeleteStream(ctx context.Context, stream StreamID, through Cursor) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.DeleteStream(ctx, stream, through) })
}

// Ban refuses all of a stream's connections, those that are open too, or lifts that. It
// deletes nothing, and works on a stream that has yet to connect.
func (in *Inbox) Ban(ctx context.Context, stream StreamID, banned bool) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.Ban(ctx, stream, banned) })
}

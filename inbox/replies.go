package inbox

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"lanternpost/inbox/internal/store"
	"lanternpost/internal/message"
)

// Reply is a reply that the service has made.
type Reply struct {
	Number     uint64      `json:"number"`
	Time       time.Time   `json:"time"` // zero once it is withdrawn
	Body       []byte      `json:"body"`
	Attachment *Attachment `json:"attachment,omitzero"` // for a file, in place of Body
	Fetched    int64       `json:"fetched,omitzero"`    // bytes of the file that the source has stored
	Taken      bool        `json:"taken"`               // the source's application stored it, or all of the file, before any deletion
	Withdrawn  bool        `json:"withdrawn"`           // its body is deleted
}

// Outgoing is one reply for [Inbox.ReplyAll].
type Outgoing struct {
	Stream StreamID    `json:"stream"`
	Body   []byte      `json:"body"`
	Key    string      `json:"key,omitzero"`
	File   *StoredFile `json:"file,omitzero"` // in place of Body
}

// StoredFile is a file that the inbox holds already, to be sent on under Name. It is a source's
// attachment at Cursor, or else the file in reply Number to Stream. However many streams are
// sent it, it is stored once, until the last of them has no more need of it. If the inbox has
// several databases, each call stores a copy in each other database that has a recipient.
type StoredFile struct {
	Name   string   `json:"name"`
	Cursor Cursor   `json:"cursor,omitzero"`
	Stream StreamID `json:"stream,omitzero"`
	Number uint64   `json:"number,omitzero"`
	// Key is that reply's, if it has one. Give it, since after a restore the number alone can get ErrNumberReused.
	Key string `json:"key,omitzero"`
}

// Sent is what [Inbox.Reply] would have returned for an Outgoing.
type Sent struct {
	Number uint64
	Err    error
}

// Reply saves a reply for a stream's source, who gets it now or on coming back,
// and returns its number. If key is not empty, a repeat with the same key adds
// nothing, which makes a retry safe, and other content under that key gets ErrConflict.
// That holds until the reply has been deleted and its stream has had 1,024 later keys.
// A stream can be answered once it has connected.
func (in *Inbox) Reply(ctx context.Context, stream StreamID, body []byte, key string) (uint64, error) {
	return in.reply(ctx, func(ctx context.Context) (uint64, error) { return in.store.Reply(ctx, stream, body, key) })
}

// ReplyFile is Reply for a file of any size that fits the quota. The source hears of it
// in its turn, and downloads it beside its chat. A repeat must give the content again. If ctx ends
// or the inbox closes while a read of content blocks, the call returns without waiting for that read.
func (in *Inbox) ReplyFile(ctx context.Context, stream StreamID, file Attachment, content io.Reader, key string) (uint64, error) {
	return in.reply(ctx, func(ctx context.Context) (uint64, error) {
		number, err := in.store.ReplyFile(ctx, stream, file.Name, file.Size, &abandonable{ctx: ctx, from: content}, key)
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return number, err
	})
}

// abandonable is a reader that gives up when its context ends, even in a read that blocks.
type abandonable struct {
	ctx    context.Context
	from   io.Reader
	buffer []byte // its own, since an abandoned read may still fill it
}

func (r *abandonable) Read(p []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, context.Cause(r.ctx)
	}
	size := min(len(p), message.ChunkSize)
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	var n int
	done := make(chan error, 1)
	go func() {
		var err error
		n, err = r.from.Read(r.buffer)
		done <- err
	}()
	select {
	case err := <-done:
		return copy(p, r.buffer[:n]), err
	case <-r.ctx.Done():
		return 0, context.Cause(r.ctx)
	}
}

func (in *Inbox) reply(ctx context.Context, save func(context.Context) (uint64, error)) (uint64, error) {
	in.beat.noteCall()
	number, err := using(ctx, in, save)
	if err == nil {
		in.metrics.replies.Inc()
	}
	return number, err
}

// ReplyAll is Reply for up to MaxPage replies, which share their syncs. Each succeeds or
// fails by itself, but those to one stream keep their order. So once one has failed in a way that
// a retry could mend, such as ErrFull, that stream's later ones fail alike, unless they are repeats.
func (in *Inbox) ReplyAll(ctx context.Context, replies []Outgoing) ([]Sent, error) {
	if len(replies) > MaxPage {
		return nil, errLongBatch
	}
	drafts := make([]store.Draft, len(replies))
	for i, reply := range replies {
		drafts[i] = store.Draft{Stream: reply.Stream, Body: reply.Body, Key: reply.Key, File: (*store.FileRef)(reply.File)}
		if file := reply.File; file != nil && (len(reply.Body) > 0 || (file.Cursor == 0) == (file.Number == 0) || file.Cursor != 0 && file.Key != "") {
			return nil, fmt.Errorf("%w: reply %d of the batch has a file, so it needs no body, and either a cursor or a stream and a number", errBadRequest, i+1)
		}
	}
	return using(ctx, in, func(ctx context.Context) ([]Sent, error) {
		results := make([]Sent, len(replies))
		for i, result := range in.store.ReplyAll(ctx, drafts) {
			result.Err = withErrFull(result.Err)
			if results[i] = Sent(result); result.Err == nil {
				in.metrics.replies.Inc()
			}
		}
		return results, nil
	})
}

// Replies returns a stream's replies that follow the one numbered after.
func (in *Inbox) Replies(ctx context.Context, stream StreamID, after uint64, limit int) ([]Reply, error) {
	return using(ctx, in, func(ctx context.Context) ([]Reply, error) {
		stored, err := in.store.Replies(ctx, stream, after, page(limit))
		if err != nil {
			return nil, err
		}
		replies := make([]Reply, len(stored))
		for i, reply := range stored {
			replies[i] = Reply{reply.Number, reply.Time, reply.Body, nil, reply.Fetched, reply.Taken, reply.Withdrawn}
			if reply.File {
				replies[i].Body, replies[i].Attachment = []byte{}, &Attachment{string(reply.Body), reply.Size}
			}
		}
		return replies, nil
	})
}

// Withdraw deletes a reply. A source that has yet to fetch it sees only that there was
// one. What has already left the inbox cannot be called back. It returns ErrNumberReused
// if a restore has lost another reply that had the number.
func (in *Inbox) Withdraw(ctx context.Context, stream StreamID, number uint64) error {
	return in.WithdrawKeyed(ctx, stream, number, "")
}

// WithdrawKeyed is Withdraw, but returns ErrNotFound if the reply has another key, as when a restore
// has lost the one that had its number. An empty key is not checked.
func (in *Inbox) WithdrawKeyed(ctx context.Context, stream StreamID, number uint64, key string) error {
	return in.do(ctx, func(ctx context.Context) error { return in.store.WithdrawKeyed(ctx, stream, number, key) })
}

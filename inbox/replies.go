package inbox

import (
	"cmp"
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
	Ref        Ref         `json:"ref,omitzero"` // zero once it is withdrawn and 1,024 replies old, as is ID
	ID         MessageID   `json:"id,omitzero"`
	After      Place       `json:"after"` // the place that its stream's messages had reached, or 0 once it is withdrawn
	Time       time.Time   `json:"time"`  // zero once it is withdrawn
	Body       []byte      `json:"body"`
	Attachment *Attachment `json:"attachment,omitzero"` // for a file, in place of Body
	Fetched    int64       `json:"fetched,omitzero"`    // bytes of the file that the source has stored
	Fate       Fate        `json:"fate"`
	Taken      bool        `json:"taken"`             // its Fate is FateTaken
	Withdrawn  bool        `json:"withdrawn"`         // its body is deleted, whatever its Fate
	Withheld   bool        `json:"withheld,omitzero"` // as in Message
	Declined   bool        `json:"declined,omitzero"` // the source's program has had the text, and does not show it
}

// Fate is what has become of a reply.
type Fate = store.Fate

// The fates of a reply.
const (
	FateWaiting   = store.FateWaiting   // the source's application has yet to confirm it
	FateTaken     = store.FateTaken     // the application has stored it, or all of its file
	FateWithdrawn = store.FateWithdrawn // it was deleted before that
	FateUnknown   = store.FateUnknown   // one of the first three releases made it, and stored too little to tell
)

// Outgoing is a reply to be made.
type Outgoing struct {
	Stream StreamID `json:"stream"`
	Body   []byte   `json:"body"`
	// Key makes a retry safe: a repeat adds nothing, and other content gets ErrConflict. A Remote requires it.
	// Without a Serial, the inbox keeps about 40 bytes of it for as long as the stream lasts.
	Key  string      `json:"key,omitzero"`
	File *StoredFile `json:"file,omitzero"` // in place of Body
	// Serial, if set beside a key, is a count that grows with each reply and stays the same in a retry.
	// The inbox then forgets a deleted reply's key after 4,096 later ones, and such a repeat gets ErrKeyExpired.
	Serial uint64 `json:"serial,omitzero"`
	// Erase deletes the reply as soon as it is taken.
	Erase bool `json:"erase,omitzero"`
}

// StoredFile is a file that the inbox holds already, to be sent on under Name. However many streams
// are sent it, it is stored once, until the last of them has no more need of it. If the inbox has
// several shards, each call stores a copy in each other shard that has a recipient.
type StoredFile struct {
	Name string `json:"name"`
	// Ref names a source's attachment or, if Stream is set, one of that stream's replies.
	Ref    Ref      `json:"ref,omitzero"`
	Stream StreamID `json:"stream,omitzero"`
	// Number and Key together can name that reply in place of Ref.
	Number uint64 `json:"number,omitzero"`
	Key    string `json:"key,omitzero"`
}

// Sent is the outcome of an Outgoing.
type Sent struct {
	Number uint64
	Ref    Ref
	Err    error
}

func (o Outgoing) lacksKey() bool { return o.Key == "" }

func (o Outgoing) draft() (store.Draft, error) {
	draft, file := store.Draft{Stream: o.Stream, Body: o.Body, Key: o.Key, Serial: o.Serial, Erase: o.Erase}, o.File
	switch {
	case file == nil:
		return draft, nil
	case len(o.Body) > 0 || file.Ref.HasID() == (file.Number != 0) || file.Stream == StreamID{} && (file.Number != 0 || file.Key != ""):
		return draft, fmt.Errorf("%w: a reply with a file has no body, and names the file by a ref, by a stream and a ref, or by a stream, a number and a key", errBadRequest)
	}
	ref := cmp.Or(file.Ref, Ref{Number: file.Number})
	draft.File = &store.FileRef{Name: file.Name, Ref: ref, Stream: file.Stream, Key: file.Key}
	return draft, checkReplyName(ref, file.Key)
}

// checkReplyName refuses a bare number, which a restore can give to another reply.
func checkReplyName(ref Ref, key string) error {
	if !ref.HasID() && key == "" {
		return fmt.Errorf("%w: a reply's number names nothing by itself. Give the reply's `ref`, or its number and its key", errBadRequest)
	}
	return nil
}

// Post saves a reply for a stream's source, who gets it now or on coming back.
// A stream can be answered once it has connected.
func (in *Inbox) Post(ctx context.Context, reply Outgoing) (Ref, error) {
	draft, err := reply.draft()
	if err != nil {
		return Ref{}, err
	}
	return in.post(ctx, func(ctx context.Context) (Ref, error) { return in.store.Reply(ctx, draft) })
}

var errTwoContents = fmt.Errorf("%w: a reply whose file is being posted has no body and no stored file", errBadRequest)

// PostFile is Post for a file of any size that fits the quota. The source hears of it
// in its turn, and downloads it beside its chat. A repeat must give the content again. If ctx ends
// or the inbox closes while a read of content blocks, the call returns without waiting for that read.
func (in *Inbox) PostFile(ctx context.Context, reply Outgoing, file Attachment, content io.Reader) (Ref, error) {
	draft, _ := reply.draft() // only a stored file can fail it
	if len(reply.Body) > 0 || reply.File != nil {
		return Ref{}, errTwoContents
	}
	return in.post(ctx, func(ctx context.Context) (Ref, error) {
		ref, err := in.store.ReplyFile(ctx, draft, file.Name, file.Size, &abandonable{ctx: ctx, from: content})
		if err != nil && ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return ref, err
	})
}

// Reply is a short form of Post, which returns the reply's number.
func (in *Inbox) Reply(ctx context.Context, stream StreamID, body []byte, key string) (uint64, error) {
	return numberOf(in.Post(ctx, Outgoing{Stream: stream, Body: body, Key: key}))
}

// ReplyFile is a short form of PostFile, which returns the reply's number.
func (in *Inbox) ReplyFile(ctx context.Context, stream StreamID, file Attachment, content io.Reader, key string) (uint64, error) {
	return numberOf(in.PostFile(ctx, Outgoing{Stream: stream, Key: key}, file, content))
}

func numberOf(ref Ref, err error) (uint64, error) { return ref.Number, err }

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

func (in *Inbox) post(ctx context.Context, save func(context.Context) (Ref, error)) (Ref, error) {
	in.beat.noteCall()
	ref, err := changing(ctx, in, save)
	if err == nil {
		in.metrics.replies.Add(1)
	}
	return ref, err
}

// ReplyAll is Post for up to MaxPage replies, which share their syncs. Each succeeds or
// fails by itself, but those to one stream keep their order. So once one has failed in a way that
// a retry could mend, such as ErrFull, that stream's later ones fail alike, unless they are repeats.
func (in *Inbox) ReplyAll(ctx context.Context, replies []Outgoing) ([]Sent, error) {
	if len(replies) > MaxPage {
		return nil, errLongBatch
	}
	drafts := make([]store.Draft, len(replies))
	for i, reply := range replies {
		var err error
		if drafts[i], err = reply.draft(); err != nil {
			return nil, fmt.Errorf("reply %d of the batch: %w", i+1, err)
		}
	}
	results, err := in.addDrafts(ctx, drafts)
	if err != nil {
		return nil, err
	}
	return in.settleHeld(ctx, drafts, results)
}

func (in *Inbox) addDrafts(ctx context.Context, drafts []store.Draft) ([]Sent, error) {
	return changing(ctx, in, func(ctx context.Context) ([]Sent, error) {
		results := make([]Sent, len(drafts))
		for i, result := range in.store.ReplyAll(ctx, drafts) {
			if results[i] = (Sent{result.Ref.Number, result.Ref, withErrFull(result.Err)}); result.Err == nil {
				in.metrics.replies.Add(1)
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
			replies[i] = Reply{reply.Number, reply.Ref(), reply.ID, reply.After, reply.Time, reply.Body, nil, reply.Fetched, reply.Fate(), reply.Fate() == FateTaken, reply.Withdrawn, false, reply.Declined}
			if !reply.Ref().HasID() {
				replies[i].Ref = Ref{}
			}
			if reply.File {
				replies[i].Body, replies[i].Attachment = []byte{}, &Attachment{string(reply.Body), reply.Size}
			}
		}
		return replies, nil
	})
}

// KeyedReply returns the reply that was saved under a key, deleted or not, or ErrNotFound if the stream remembers none.
func (in *Inbox) KeyedReply(ctx context.Context, stream StreamID, key string) (Reply, error) {
	number, err := using(ctx, in, func(ctx context.Context) (uint64, error) { return in.store.NumberOfKey(ctx, stream, key) })
	if number == 0 {
		return Reply{}, cmp.Or(err, ErrNotFound)
	}
	return onlyReply(in.Replies(ctx, stream, number-1, 1))
}

func onlyReply(replies []Reply, err error) (Reply, error) {
	if len(replies) == 0 {
		return Reply{}, cmp.Or(err, ErrNotFound)
	}
	return replies[0], err
}

// Withdraw deletes a reply. A source that has yet to fetch it sees only that there was
// one. What has already left the inbox cannot be called back.
func (in *Inbox) Withdraw(ctx context.Context, stream StreamID, ref Ref) error {
	return in.withdraw(ctx, stream, ref, "")
}

// WithdrawKeyed is Withdraw, by a reply's number and key. It returns ErrNotFound if the reply that has the number has another key.
func (in *Inbox) WithdrawKeyed(ctx context.Context, stream StreamID, number uint64, key string) error {
	return in.withdraw(ctx, stream, Ref{Number: number}, key)
}

func (in *Inbox) withdraw(ctx context.Context, stream StreamID, ref Ref, key string) error {
	if err := checkReplyName(ref, key); err != nil {
		return err
	}
	return in.change(ctx, func(ctx context.Context) error { return in.store.Withdraw(ctx, stream, ref, key) })
}

// WithdrawByKey is Withdraw, by a reply's key alone. It settles a post that got no answer: if it returns
// ErrNotFound, the stream remembers no reply under that key, and any post with it gets ErrKeyExpired, even one that is on its way.
func (in *Inbox) WithdrawByKey(ctx context.Context, stream StreamID, key string) error {
	return in.withdrawByKey(ctx, stream, key, "")
}

func (in *Inbox) withdrawByKey(ctx context.Context, stream StreamID, key string, asOf AsOf) error {
	return in.change(ctx, func(ctx context.Context) error { return in.store.WithdrawByKey(ctx, stream, key, asOf) })
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"lanternpost/inbox"
)

const fullPause = 200 * time.Millisecond

// overflow is a file of letters that have been taken out of a full inbox. A letter needs room as a
// reply before it can be deleted, so the service would otherwise be stuck for good.
type overflow struct {
	in   *inbox.Remote
	path string
}

// add moves the inbox's next page behind the letters that are held. A file's content stays in the inbox.
func (o overflow) add(ctx context.Context, held []inbox.Message) error {
	page, err := o.in.Read(ctx, 0, 0)
	if err != nil {
		return err
	}
	for _, m := range page {
		if !slices.ContainsFunc(held, func(other inbox.Message) bool { return other.ID == m.ID }) {
			held = append(held, m)
		}
	}
	if err := saveJSON(o.path, held); err != nil {
		return err
	}
	return o.remove(ctx, slices.DeleteFunc(page, func(m inbox.Message) bool { return m.Attachment != nil }))
}

// empty forwards the letters that are held, and waits for room if need be.
func (o overflow) empty(ctx context.Context) error {
	for {
		var held []inbox.Message
		if text, err := os.ReadFile(o.path); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		} else if err := json.Unmarshal(text, &held); err != nil {
			return err
		} else if len(held) == 0 {
			return o.finish(ctx)
		}
		done, err := forward(ctx, o.in, held, true)
		full := errors.Is(err, inbox.ErrFull)
		if err != nil && !full {
			return err
		} else if err := o.remove(ctx, held[:done]); err != nil {
			return err
		}
		if full {
			err = errors.Join(o.add(ctx, held[done:]), o.freeReplies(ctx))
			time.Sleep(fullPause)
		} else {
			err = saveJSON(o.path, held[done:])
		}
		if err != nil {
			return err
		}
	}
}

func (o overflow) remove(ctx context.Context, letters []inbox.Message) error {
	for _, m := range letters {
		if err := o.in.Delete(ctx, m.Cursor); err != nil && !errors.Is(err, inbox.ErrNotFound) {
			return err
		}
	}
	return nil
}

// freeReplies deletes the replies that users have taken. A trim would delete letters too.
func (o overflow) freeReplies(ctx context.Context) error {
	for last := (inbox.StreamID{}); ; {
		streams, err := o.in.Streams(ctx, last, 0)
		if len(streams) == 0 || err != nil {
			return err
		}
		for _, stream := range streams {
			if last = stream.ID; stream.ReplyBytes > 0 {
				if err := o.freeRepliesOf(ctx, stream); err != nil {
					return err
				}
			}
		}
	}
}

func (o overflow) freeRepliesOf(ctx context.Context, stream inbox.Stream) error {
	for last := uint64(0); last < stream.RepliesTaken; {
		replies, err := o.in.Replies(ctx, stream.ID, last, int(stream.RepliesTaken-last))
		if len(replies) == 0 || err != nil {
			return err
		}
		for _, reply := range replies {
			if last = reply.Number; reply.Taken && !reply.Withdrawn {
				err := o.in.Withdraw(ctx, stream.ID, reply.Number)
				if errors.Is(err, inbox.ErrNumberReused) { // it has just been listed. An earlier inbox knows no such key.
					err = o.in.WithdrawKeyed(ctx, stream.ID, reply.Number, inbox.PresentReply)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// finish has the new replies deleted once they are taken, unless the next page's trim will.
func (o overflow) finish(ctx context.Context) error {
	status, err := o.in.Status(ctx)
	if err != nil {
		return err
	}
	left, err := o.in.Read(ctx, 0, 1)
	if err == nil && len(left) == 0 {
		err = o.in.Trim(ctx, status.Head)
	}
	if err != nil {
		return err
	}
	return os.Remove(o.path)
}

package store

import (
	"cmp"
	"context"

	"lanternpost/internal/message"
)

// Start returns the stream of a message or an attachment, and at least the first piece of its content.
func (store *Store) Start(ctx context.Context, ref Ref) (message.StreamID, []byte, error) {
	call := entryCall{ref: ref}
	if err := store.do(ctx, store.issuer(ref.Place()), &call); err != nil || call.entry.Number == 0 && call.entry.Size == 0 {
		return call.entry.Stream, nil, err
	} else if call.entry.parts == (BodyID{}) {
		return call.entry.Stream, call.entry.Body, nil
	}
	start, err := store.Chunk(ctx, call.entry, 0)
	return call.entry.Stream, start, err
}

// ReplyStart returns a reply whose Body is at least the first piece of its content.
func (store *Store) ReplyStart(ctx context.Context, id message.StreamID, number uint64) (Reply, error) {
	replies, err := store.Replies(ctx, id, max(number, 1)-1, 1)
	if len(replies) == 0 || replies[0].Number != number {
		return Reply{}, cmp.Or(err, ErrNotFound)
	}
	reply := replies[0]
	if reply.File {
		reply.Body = nil
	}
	if reply.File && reply.Size > 0 && !reply.Withdrawn {
		reply.Body, err = store.Piece(ctx, id, reply.Position, 0)
	}
	return reply, err
}

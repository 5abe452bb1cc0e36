package store

import (
	"context"

	"lanternpost/internal/message"
)

// NotesStream is the stream whose replies are reporters' notes. No source takes them, so they never count as waiting to be sent.
var NotesStream = message.StreamID([]byte("reporters' notes"))

// Keep makes a stream that no source opens last for another lifetime. It begins the stream if need be.
func (store *Store) Keep(ctx context.Context, id message.StreamID) error {
	return store.do(ctx, store.of(id), &keepCall{stream: id})
}

type keepCall struct {
	plainCall
	stream message.StreamID
}

func (k *keepCall) request(c *codec) { c.array(k.stream[:]) }

func (k *keepCall) on(ctx context.Context, s *shard) error {
	return s.update(ctx, k.stream, operation{}, func(t *txn, stream *stream) error {
		if stream.exists() {
			stream.lastUntil(message.DayOf(t.now.Add(message.Lifetime)) + 1)
			return nil
		} else if t.ended(stream.id) {
			t.remember(-rowCost) // what is left of it
		}
		t.create(stream)
		return nil
	})
}

// EachStream passes every stream to see, a page at a time and in no order. The shards call it at once.
func (store *Store) EachStream(ctx context.Context, see func([]Summary)) error {
	return together(store.count, func(i int) error {
		for last := (message.StreamID{}); ; {
			call := streamsCall{last: last, limit: MaxPage}
			if err := store.do(ctx, i, &call); err != nil || len(call.streams) == 0 {
				return err
			}
			see(call.streams)
			last = call.streams[len(call.streams)-1].ID
		}
	})
}

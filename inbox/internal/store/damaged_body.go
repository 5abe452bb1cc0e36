package store

import (
	"context"
	"errors"
	"fmt"

	"lanternpost/internal/base/kv"

	"lanternpost/internal/message"
)

// Deleting what holds a damaged body is the only way to be rid of it, so the errors name that.

func damagedMessage(cause error, ref Ref) error {
	return fmt.Errorf("%w; message %s cannot be read, so delete it to go on", cause, ref.Short())
}

func damagedReply(cause error, stream message.StreamID, ref Ref) error {
	return fmt.Errorf("%w; reply %s to stream %s cannot be read, so delete it to go on", cause, ref.Short(), stream)
}

// joinSound is join, but a damaged body has an error of its own.
func (s *shard) joinSound(ctx context.Context, bodies []content) (joined [][]byte, damage []error, _ error) {
	var result outcome
	var read [][]byte
	aroundDamage(bodies, func(part []content) (err error) {
		read, err = s.join(ctx, part)
		return err
	}, func(part []content, err error) {
		if result.note(err); err != nil {
			read = make([][]byte, len(part))
		}
		for _, body := range read {
			joined, damage = append(joined, body), append(damage, err)
		}
	})
	return joined, damage, result.failure
}

// nameHolder adds to a damaged body's error. No row leads from a body to its holder, so it searches.
func (s *shard) nameHolder(ctx context.Context, body BodyID, failure error) error {
	if k, entry := search(ctx, s, tableLog, func(r entryRecord) bool { return r.Body == body }); k != nil {
		holder := entry.at(Place(lastNumber(k)))
		_ = s.lose(ctx, holder, 0, errors.Is(failure, kv.ErrReadFailed)) // as in Chunk
		return damagedMessage(failure, holder.Ref())
	} else if k, _ := search(ctx, s, tableUpload, func(r uploadRecord) bool { return r.Body == body }); k != nil {
		_ = s.restartUpload(ctx, k, body) // else the file is found damaged once it is read
		return fmt.Errorf("%w; it is in an unfinished attachment of stream %s", failure, s.names.Load().streamOf(k))
	}
	k, _ := search(ctx, s, tableReply, func(r replyRecord) bool { return r.Body == body })
	if k == nil {
		return failure
	}
	id := s.names.Load().streamOf(k)
	ref, err := onStream(ctx, s, id, operation{looks: true}, func(t *txn, stream *stream) (Ref, error) {
		return t.replyAt(stream, lastNumber(k)).Ref(), nil
	})
	if err != nil {
		return failure
	}
	return damagedReply(failure, id, ref)
}

// restartUpload has a source send an unfinished file from its start, since the store could not call it saved.
func (s *shard) restartUpload(ctx context.Context, k key, damaged BodyID) error {
	return s.update(ctx, s.names.Load().streamOf(k), operation{harmless: true}, func(t *txn, stream *stream) error {
		if upload, _ := load[uploadRecord](t, k); upload.Body == damaged {
			t.evict(stream, lastID(k), &upload)
		}
		return nil
	})
}

// loseBody tells the source of a body that a restored backup had left out, if it is a source's.
func (s *shard) loseBody(ctx context.Context, body BodyID) error {
	if k, entry := search(ctx, s, tableLog, func(r entryRecord) bool { return r.Body == body }); k != nil {
		if unreadable, err := s.checker(entry.Stream).isUnreadable(entry.content); !unreadable { // the shard may not have gone back
			return err
		}
		return s.lose(ctx, entry.at(Place(lastNumber(k))), 0, false)
	} else if k, _ := search(ctx, s, tableUpload, func(r uploadRecord) bool { return r.Body == body }); k != nil {
		return s.restartUpload(ctx, k, body)
	}
	return context.Cause(ctx)
}

// search returns a table's first row that matches. There is no key if it could read none.
func search[R any, P recordOf[R]](ctx context.Context, s *shard, table byte, matches func(R) bool) (_ key, none R) {
	for from := key(in(table)); ctx.Err() == nil; {
		rows, _ := s.db.Scan(ctx, from, in(table).end(), pageRows)
		if len(rows) == 0 {
			break
		}
		for _, row := range rows {
			if record, err := decode[R, P](row.Value); err == nil && matches(record) {
				return row.Key, record
			}
		}
		from = after(rows[len(rows)-1].Key)
	}
	return nil, none
}

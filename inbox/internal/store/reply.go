package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"time"

	"lanternpost/internal/message"
)

// Reply is a stored reply.
type Reply struct {
	message.Reply
	Time  time.Time
	Taken bool
}

// Reply adds a reply to a stream, and returns its number. A repeat of a
// non-empty idempotency key adds nothing, and returns the first one's number.
func (s *Store) Reply(ctx context.Context, id message.StreamID, body []byte, idempotencyKey string) (uint64, error) {
	if len(body) > message.MaxSize {
		return 0, message.ErrTooLarge
	}
	body = bytes.Clone(body) // the commit may outlast a cancelled call
	var tag message.Hash
	rand.Read(tag[:])
	digest := sha256.Sum256([]byte(idempotencyKey))
	keyKey := in(tableKey).id(id).id([16]byte(digest[:]))
	op := operation{bytes: len(body), expect: []key{in(tableStream).id(id), keyKey}}
	return transact(ctx, s, op, func(t *txn) (uint64, error) {
		stream := t.stream(id)
		if !stream.exists() {
			return 0, ErrNotFound
		}
		if number, _ := load[uint64](t, keyKey); number != 0 {
			if earlier, text := load[replyRecord](t, replyKey(id, number)); !earlier.Withdrawn && !bytes.Equal(text, body) {
				return 0, ErrConflict
			}
			return number, nil
		}
		if !t.now.Before(stream.Expiry.Start()) {
			return 0, message.ErrExpired
		}
		if !t.hasRoom(int64(len(body))) {
			return 0, message.ErrFull
		}
		t.room -= int64(len(body))
		number := stream.LastReply.Number + 1
		stream.LastReply = message.Position{Number: number, Hash: tag}
		t.put(replyKey(id, number), replyRecord{Tag: tag, Time: t.now.UnixMilli()}, body)
		t.tx.Put(in(tableReplied).time(t.now.UnixMilli()).id(id).number(number), nil)
		if idempotencyKey != "" {
			t.put(keyKey, number, nil)
		}
		t.topics = append(t.topics, id.String())
		return number, nil
	})
}

// Replies returns the next replies after the one numbered after: at most limit,
// and about 4 MiB.
func (s *Store) Replies(ctx context.Context, id message.StreamID, after uint64, limit int) ([]Reply, error) {
	stream, err := transact(ctx, s, operation{expect: []key{in(tableStream).id(id)}}, func(t *txn) (streamRecord, error) {
		return t.stream(id).streamRecord, nil
	})
	if err != nil || after >= stream.LastReply.Number {
		return nil, err
	}
	pairs, err := s.db.Scan(ctx, replyKey(id, after+1), replyKey(id, stream.LastReply.Number+1), limit)
	if err != nil {
		return nil, err
	}
	replies := make([]Reply, len(pairs))
	for i, pair := range pairs {
		record, body, err := decode[replyRecord](pair.Value)
		if err != nil {
			return nil, err
		}
		position := message.Position{Number: key(pair.Key).lastNumber(), Hash: record.Tag}
		replies[i] = Reply{
			Reply: message.Reply{Position: position, Body: body, Withdrawn: record.Withdrawn},
			Time:  time.UnixMilli(record.Time).UTC(),
			Taken: position.Number <= stream.Taken,
		}
	}
	return replies, nil
}

func replyKey(id message.StreamID, number uint64) key { return in(tableReply).id(id).number(number) }

func (t *txn) holdsReply(s *stream, position message.Position) bool {
	if position.Number == 0 || position.Number >= s.LastReply.Number {
		return position.Number == 0 || position == s.LastReply
	}
	record, _ := load[replyRecord](t, replyKey(s.id, position.Number))
	return record.Tag == position.Hash
}

// withdraw deletes the bodies of replies up to the one numbered through.
func (t *txn) withdraw(s *stream, through uint64) {
	for s.Withdrawn < min(through, s.LastReply.Number) {
		s.Withdrawn++
		record, _ := load[replyRecord](t, replyKey(s.id, s.Withdrawn))
		record.Withdrawn, t.deleted = true, true
		t.put(replyKey(s.id, s.Withdrawn), record, nil)
	}
}

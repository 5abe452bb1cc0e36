package store

import (
	"context"
	"errors"
	"math"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Batch is what a connection has received since its last one. It may hold no messages.
type Batch struct {
	Stream     message.StreamID
	Expiry     message.Day
	Attachment message.AttachmentID
	After      message.Position // what the messages follow
	Taken      message.Position // the last reply that the source took, or zero
	Messages   []Incoming
}

// Incoming is a message and its place in the chain.
type Incoming struct {
	message.Position
	Body []byte
}

// Outcome is the durable result of a Batch.
type Outcome struct {
	message.Welcome
	Saved   message.Position // how far the batch is saved, now or earlier
	Refusal message.Code     // why no further, or 0
}

// Append saves the messages of a batch that the store lacks, together with the
// stream's position. After an error, any of them may or may not be saved.
func (s *Store) Append(ctx context.Context, batch Batch) (Outcome, error) {
	op := operation{expect: []key{in(tableStream).id(batch.Stream)}}
	for _, incoming := range batch.Messages {
		op.bytes += len(incoming.Body)
	}
	if batch.Attachment != (message.AttachmentID{}) {
		op.expect = append(op.expect, in(tableUpload).id(batch.Stream).id(batch.Attachment))
	}
	outcome, err := transact(ctx, s, op, func(t *txn) (Outcome, error) { return t.append(batch), nil })
	if errors.Is(err, kv.ErrFull) {
		return Outcome{Saved: batch.After, Refusal: message.ErrFull}, nil
	}
	return outcome, err
}

func (t *txn) append(batch Batch) Outcome {
	if expiry := batch.Expiry.Start(); !t.now.Before(expiry) || expiry.After(t.now.Add(message.MaxLifetime)) {
		return Outcome{Saved: batch.After, Refusal: message.ErrExpired}
	}
	s := t.stream(batch.Stream)
	if batch.Attachment != (message.AttachmentID{}) {
		return t.appendChunks(s, batch)
	}
	if !t.holdsReply(s, batch.Taken) {
		return t.lost(batch)
	}
	s.Taken = max(s.Taken, batch.Taken.Number)
	outcome := t.extend(s, &s.Last, batch, func(incoming Incoming) message.Code {
		t.publish(s, entryRecord{Number: incoming.Number}, incoming.Body)
		return 0
	})
	outcome.Replies = s.LastReply.Number
	return outcome
}

// extend is the exactly-once rule. A message at or before last must be the one
// that is there already. The next after it goes to save.
func (t *txn) extend(s *stream, last *message.Position, batch Batch, save func(Incoming) message.Code) Outcome {
	hashKey := func(number uint64) key { return in(tableHash).id(s.id).id(batch.Attachment).number(number) }
	holds := func(position message.Position) bool {
		if position.Number == 0 || position.Number >= last.Number {
			return position == *last || position == message.Position{}
		}
		hash, _ := load[message.Hash](t, hashKey(position.Number))
		return hash == position.Hash
	}
	if !holds(batch.After) {
		return t.lost(batch)
	}
	outcome := Outcome{Saved: batch.After}
	for _, incoming := range batch.Messages {
		cost := int64(len(incoming.Body)) + entryCost
		if incoming.Number <= last.Number {
			if !holds(incoming.Position) {
				outcome.Refusal = message.ErrForked
			}
		} else if outcome.Refusal = t.fits(s, cost); outcome.Refusal == 0 {
			if outcome.Refusal = save(incoming); outcome.Refusal == 0 {
				*last = incoming.Position
				t.tx.Put(hashKey(incoming.Number), last.Hash[:])
				t.charge(s, cost)
				t.touch(s, batch.Expiry)
			}
		}
		if outcome.Refusal != 0 {
			break
		}
		outcome.Saved = incoming.Position
	}
	outcome.Held = *last
	return outcome
}

// touch notes a write by the source, which the first time creates the stream.
func (t *txn) touch(s *stream, expiry message.Day) {
	if !s.exists() {
		s.Expiry = expiry
		t.tx.Put(in(tableExpiry).time(expiry.Start().UnixMilli()).id(s.id), nil)
	}
	s.Active = t.now.UnixMilli()
}

func (t *txn) lost(batch Batch) Outcome {
	t.LossClaims++
	return Outcome{Saved: batch.After, Refusal: message.ErrLost}
}

func (t *txn) appendChunks(s *stream, batch Batch) Outcome {
	uploadKey := in(tableUpload).id(s.id).id(batch.Attachment)
	upload, name := load[uploadRecord](t, uploadKey)
	if upload.Removed {
		return Outcome{Saved: batch.After, Refusal: message.ErrRemoved}
	}
	before := upload
	outcome := t.extend(s, &upload.Last, batch, func(incoming Incoming) message.Code {
		if incoming.Number == 1 {
			size, rest, err := message.Decode[int64](incoming.Body)
			if err != nil || size < 0 || len(rest) > message.MaxNameSize {
				return message.ErrProtocol
			}
			// Say at once, not at the last chunk, that a file is too large.
			if refusal := t.fits(s, attachmentCost(min(size, math.MaxInt64/2), rest)); refusal != 0 {
				return refusal
			}
			upload.Size, name = size, rest
			t.tx.Put(in(tableIdle).time(t.now.UnixMilli()).id(s.id).id(batch.Attachment), nil)
		} else {
			if size := int64(len(incoming.Body)); size == 0 || size != min(upload.Size-upload.Received, message.ChunkSize) {
				return message.ErrProtocol
			}
			upload.Received += int64(len(incoming.Body))
			t.tx.Put(chunkKey(s.id, batch.Attachment, chunks(upload.Received)-1), incoming.Body)
		}
		upload.Active = t.now.UnixMilli()
		if upload.Received == upload.Size {
			t.publish(s, entryRecord{Attachment: batch.Attachment, Size: upload.Size}, name)
			name = nil // the entry holds it from now on, and is deleted with it
		}
		return 0
	})
	if upload != before {
		t.put(uploadKey, &upload, name)
	}
	return outcome
}

func chunkKey(stream message.StreamID, attachment message.AttachmentID, index int64) key {
	return in(tableChunk).id(stream).id(attachment).number(uint64(index))
}

func chunks(size int64) int64 { return (size + message.ChunkSize - 1) / message.ChunkSize }

// attachmentCost is what extend has charged once size bytes of content are in.
func attachmentCost(size int64, name []byte) int64 {
	return 8 + int64(len(name)) + size + (1+chunks(size))*entryCost
}

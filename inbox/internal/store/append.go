package store

import (
	"context"
	"errors"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// Batch is what a connection has received since its last one. It may hold no messages.
type Batch struct {
	Stream     message.StreamID
	Expiry     message.Day
	Attachment message.AttachmentID
	Download   message.Position
	Work       uint64
	First      bool             // of its connection
	After      message.Position // what the messages follow
	message.Marks
	Messages []Incoming
}

// Incoming is a message and its place in the chain, or one piece of a large message.
// Only the last piece has the hash.
type Incoming struct {
	message.Position
	Body []byte
	// These are set for a piece.
	Of           BodyID
	Offset, Size int64
}

// Ends reports whether the message is complete with this.
func (i Incoming) Ends() bool { return i.Offset+int64(len(i.Body)) >= i.Size }

// Outcome is the durable result of a Batch.
type Outcome struct {
	message.Welcome
	Saved     message.Position // how far the batch is saved, now or earlier
	Refusal   message.Code     // why no further, or 0
	Challenge message.Challenge
	Known     bool // the stream has exchanged something, and did not come with a flood
}

// Append saves the messages of a batch that the store lacks, together with the
// stream's position. After an error, any of them may or may not be saved.
func (s *Store) Append(ctx context.Context, batch Batch) (Outcome, error) {
	op := operation{source: batch.Stream, expect: []key{in(tableStream).id(batch.Stream)}}
	for _, incoming := range batch.Messages {
		op.bytes += len(incoming.Body)
	}
	if batch.Attachment != (message.AttachmentID{}) {
		op.expect = append(op.expect, uploadKey(batch.Stream, batch.Attachment))
	}
	if batch.First {
		op.expect = append(op.expect, in(tableEnded).id(batch.Stream))
	}
	outcome, err := transact(ctx, s, op, func(t *txn) (Outcome, error) {
		stream := t.stream(batch.Stream)
		if refusal, challenge := s.admit(t, stream, batch); refusal != 0 {
			return Outcome{Saved: batch.After, Refusal: refusal, Challenge: challenge}, nil
		}
		stream.Late = stream.Late && t.spaceIsShort()
		outcome := t.append(stream, batch)
		outcome.Expires, outcome.Known = stream.Expiry, !stream.Late && stream.Last.Number+stream.LastReply.Number > 0
		return outcome, nil
	})
	if errors.Is(err, kv.ErrFull) {
		return Outcome{Saved: batch.After, Refusal: message.ErrFull}, nil
	}
	return outcome, err
}

func (t *txn) append(s *stream, batch Batch) Outcome {
	switch {
	case !t.holdsFile(s, batch.File):
		return t.lost(batch)
	case batch.Download.Number != 0:
		return t.noteDownload(s, batch)
	case batch.Attachment != message.AttachmentID{}:
		return t.appendChunks(s, batch)
	case !t.holdsReply(s, batch.Taken):
		return t.lost(batch)
	}
	if batch.First {
		t.announce(Connected, s, 0)
	}
	t.keep(s, min(batch.Kept, batch.Taken.Number))
	outcome := t.extend(s, &s.Last, batch, func(incoming Incoming) message.Code { return t.saveMessage(s, incoming) })
	outcome.Replies, outcome.Kept = s.LastReply.Number, s.Kept
	return outcome
}

func (t *txn) saveMessage(s *stream, incoming Incoming) message.Code {
	size := max(incoming.Size, int64(len(incoming.Body)))
	if incoming.Offset == 0 {
		// A large message is charged whole, so that many halves cannot fill the store.
		if refusal := t.fitsFromSource(s, size+entryCost); refusal != 0 {
			return refusal
		}
		t.chargeSource(s, size+entryCost)
	}
	if incoming.Size == 0 {
		t.publish(s, entryRecord{Number: incoming.Number}, incoming.Body)
		return 0
	} else if incoming.Offset == 0 {
		t.openSpool(s, incoming.Of, size)
	}
	if refusal := t.spool(s, incoming); refusal != 0 {
		return refusal
	}
	if incoming.Ends() {
		t.tx.Delete(spoolKey(s.id, incoming.Of))
		t.publish(s, entryRecord{Number: incoming.Number, Parts: incoming.Of, Size: size}, nil)
	}
	return 0
}

// extend is the exactly-once rule. A message at or before last must be the one
// that is there already. The next after it goes to save.
func (t *txn) extend(s *stream, last *message.Position, batch Batch, save func(Incoming) message.Code) Outcome {
	holds := func(position message.Position) bool {
		if position.Number == 0 || position.Number >= last.Number {
			return position == *last || position.Number == 0
		}
		hash, _ := load[message.Hash](t, hashKey(s.id, batch.Attachment, position.Number))
		return hash == position.Hash
	}
	if !holds(batch.After) {
		return t.lost(batch)
	}
	outcome := Outcome{Saved: batch.After}
	for _, incoming := range batch.Messages {
		isNew := incoming.Number > last.Number
		if isNew {
			outcome.Refusal = save(incoming)
		} else if incoming.Ends() && !holds(incoming.Position) {
			outcome.Refusal = message.ErrForked
		}
		if outcome.Refusal != 0 {
			break
		} else if !incoming.Ends() {
			continue
		}
		if isNew {
			*last = incoming.Position
			t.tx.Put(hashKey(s.id, batch.Attachment, incoming.Number), last.Hash[:])
		} else if incoming.Size != 0 {
			t.discard(s, incoming.Of) // another connection finished it first
		}
		outcome.Saved = incoming.Position
	}
	outcome.Held = *last
	return outcome
}

func (t *txn) lost(batch Batch) Outcome {
	t.LossClaims++
	return Outcome{Saved: batch.After, Refusal: message.ErrLost}
}

func hashKey(stream message.StreamID, attachment message.AttachmentID, number uint64) key {
	return in(tableHash).id(stream).id(attachment).number(number)
}

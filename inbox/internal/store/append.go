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
	// Shown is the connection's set of marks. It is message.OldMark for a program from before there were marks.
	Shown message.MarkSet
	// Recent is set in a connection's first batch, if its hello answers message.ErrRecall.
	Recent *message.Recent
	// Old says that the source is a program from before there were marks.
	Old bool
	message.Had
	Finished *uint64 // as in message.Greeting
	Age      message.Age
	Messages []Incoming
	// Arriving says that more of the attachment, or else of the body Spool, is slowly coming in.
	Arriving bool
	Spool    BodyID
}

// opensStream reports whether a batch has the hello of a connection for messages and replies.
func (b Batch) opensStream() bool {
	own := message.Hello{Attachment: b.Attachment, Download: b.Download}
	return b.First && !own.Side()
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
	Fenced    bool             // no connection that exists by now can save what it refuses
	Fences    uint64           // how many refusals of the stream have been fenced
	Challenge message.Challenge
	Mark      message.Mark    // the stream's newest, which replaces the batch's Shown if Checked is set
	Checked   bool            // the stream has all of the batch's Shown
	Print     message.Print   // of a finished attachment
	Remains   message.Remains // with ErrLost
	Known     bool            // the stream has exchanged something or begun to, and did not come with a flood
}

// Append saves the messages of a batch that the store lacks, together with the
// stream's position. After an error, any of them may or may not be saved.
// The messages' bodies may be reused only if it returns no error.
func (store *Store) Append(ctx context.Context, batch Batch) (Outcome, error) {
	s := store.of(batch.Stream)
	op := operation{fromSource: true, only: &batch.Stream, expect: s.expectedBy(batch)}
	for _, incoming := range batch.Messages {
		op.bytes += len(incoming.Body)
	}
	op.chat = batch.Attachment == (message.AttachmentID{}) && op.bytes <= len(batch.Messages)*bulkSize
	outcome, err := onStream(ctx, s, batch.Stream, op, func(t *txn, stream *stream) (Outcome, error) {
		if refusal, challenge := s.admit(t, stream, batch); refusal != 0 {
			return Outcome{Saved: batch.After, Refusal: refusal, Challenge: challenge}, nil
		}
		stream.Late = stream.Late && t.spaceIsShort()
		stream.lastUntil(message.DayOf(t.now.Add(message.Lifetime)) + 1)
		outcome := t.append(stream, batch)
		outcome.Fences = stream.Fences.count()
		outcome.Expires, outcome.Known = stream.Expiry, !stream.Late && (stream.Messages.Count+stream.Replies.Count > 0 || stream.Sent.Bytes > 0)
		return outcome, nil
	})
	if errors.Is(err, kv.ErrFull) {
		return Outcome{Saved: batch.After, Refusal: message.ErrFull}, nil
	}
	return outcome, err
}

func (s *shard) expectedBy(batch Batch) (expect []key) {
	if !s.db.Shared() {
		return nil
	}
	a := s.alias(batch.Stream)
	switch {
	case batch.Attachment != message.AttachmentID{}:
		expect = append(expect, uploadKey(a, batch.Attachment), closedKey(a, batch.Attachment))
	case batch.Download.Number != 0:
		expect = append(expect, replyKey(a, batch.Download.Number))
	case batch.First:
		expect = append(expect, rosterKey(batch.Stream))
	case len(batch.Messages) == 0:
		expect = append(expect, replyKey(a, batch.Kept))
	}
	return expect
}

func (t *txn) messages(s *stream) openTrail {
	return openTrail{trail: &s.Messages, trailKind: messageTrail, t: t, owner: s.alias}
}

func (t *txn) append(s *stream, batch Batch) Outcome {
	switch {
	case !t.knows(s, batch.Shown):
		return t.lost(s, batch)
	case batch.Download.Number != 0:
		return t.noteDownload(s, batch)
	case batch.Attachment != message.AttachmentID{}:
		return t.appendChunks(s, batch)
	}
	messages := t.messages(s)
	if messages.Count < batch.After.Number && batch.After.Number < maxRejoin {
		// Anyone can claim a loss, so what is remembered of it must fit as a message would.
		if growth := messages.growthTo(batch.After.Number); growth > 0 && t.fitsStore(s, &s.Sent, growth) != 0 {
			return Outcome{Saved: batch.After, Refusal: message.ErrFull}
		}
		s.Lost += batch.After.Number - messages.Count
		messages.skipTo(batch.After)
	}
	if !messages.leadsTo(batch.After) {
		return t.lost(s, batch)
	}
	if batch.First {
		t.announce(noticeConnected, s, 0)
	}
	if batch.Arriving {
		t.touchSpool(s, batch.Spool)
	}
	t.keep(s, min(batch.Kept, batch.Taken.Number))
	outcome := t.extend(s, messages, batch, func(incoming Incoming) message.Code { return t.saveMessage(s, incoming) })
	outcome.Replies, outcome.Kept = s.Replies.Count, s.Kept
	return outcome
}

// holds reports whether a position that a source has a receipt for agrees with the trail.
// One that is too old to check is no sign of a loss, since the store has more than that.
func (o openTrail) holds(position message.Position) bool {
	return position.Number <= o.forgotten() || position.Number <= o.Count && o.position(position.Number) == position
}

func (t *txn) saveMessage(s *stream, incoming Incoming) message.Code {
	size := max(incoming.Size, int64(len(incoming.Body)))
	if incoming.Offset == 0 {
		// A stream has only one next message, so any other spool of its source is an earlier attempt.
		if refusal := t.makeRoom(s, need{account: &s.Sent, size: size + entryCost, replaces: func(spoolRecord) bool { return true }}); refusal != 0 {
			return refusal
		}
	}
	if incoming.Size == 0 {
		t.charge(s, &s.Sent, size+entryCost)
		t.publish(s, entryRecord{Number: incoming.Number, ID: newMessageID(s.id, message.AttachmentID{}, incoming.Position), Tail: incoming.Body})
		return 0
	} else if incoming.Offset == 0 {
		t.openSpool(s, incoming.Of, spoolRecord{Size: size})
	}
	if refusal := t.spool(s, incoming); refusal != 0 {
		return refusal
	}
	if incoming.Ends() {
		t.delete(spoolKey(s.alias, incoming.Of))
		t.publish(s, entryRecord{Number: incoming.Number, ID: newMessageID(s.id, message.AttachmentID{}, incoming.Position), content: content{Body: incoming.Of, Size: size}})
	}
	return 0
}

// extend is the exactly-once rule. A message that the trail has reached must be the one
// that is there already. The next after it goes to save.
func (t *txn) extend(s *stream, hashes openTrail, batch Batch, save func(Incoming) message.Code) Outcome {
	outcome := Outcome{Saved: batch.After}
	for _, incoming := range batch.Messages {
		isNew := incoming.Number > hashes.Count
		switch {
		case isNew:
			outcome.Refusal, outcome.Fenced = s.saveUnlessFenced(batch, func() message.Code { return save(incoming) })
		case !hashes.knows(incoming.Number):
			outcome.Refusal = message.ErrForgotten
		case incoming.Ends() && !hashes.holds(incoming.Position):
			outcome.Refusal = message.ErrForked
		}
		if outcome.Refusal != 0 {
			break
		} else if !incoming.Ends() {
			continue
		}
		if isNew {
			hashes.add(incoming.Hash[:])
		} else if incoming.Size != 0 {
			t.discard(s, incoming.Of) // another connection finished it first
		}
		outcome.Saved = incoming.Position
	}
	outcome.Held = hashes.last()
	return outcome
}

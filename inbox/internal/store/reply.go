package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"

	"lanternpost/internal/message"
)

// InlineSize is the largest reply that is stored in one piece with its record.
const InlineSize = 4 << 10

// errPieces means that a repeated reply has to be compared with the first outside the transaction.
var errPieces = errors.New("the earlier reply is in pieces")

func replyKey(id message.StreamID, number uint64) key { return in(tableReply).id(id).number(number) }

func idempotencyKey(id message.StreamID, text string) key {
	digest := sha256.Sum256([]byte(text))
	return in(tableKey).id(id).id([16]byte(digest[:]))
}

func (r replyRecord) inPieces() bool { return r.File || r.Size > InlineSize }

func (r replyRecord) cost(tail []byte) int64 {
	if r.File {
		return r.Size + int64(len(tail)) + entryCost
	}
	return r.Size + entryCost
}

// draft is a reply that the service asks for.
type draft struct {
	replyRecord
	tail []byte
	key  string
}

// Reply adds a reply to a stream, and returns its number. A repeat of a
// non-empty idempotency key adds nothing, and returns the first one's number.
func (s *Store) Reply(ctx context.Context, id message.StreamID, body []byte, idempotency string) (uint64, error) {
	if len(body) > message.MaxSize {
		return 0, message.ErrTooLarge
	}
	body = bytes.Clone(body) // the commit may outlast a cancelled call
	d := draft{replyRecord{Tag: randomID(), Size: int64(len(body))}, body, idempotency}
	if d.inPieces() {
		d.tail = nil
	}
	op := operation{bytes: len(body), expect: []key{in(tableStream).id(id), idempotencyKey(id, idempotency)}}
	position, err := transact(ctx, s, op, func(t *txn) (message.Position, error) {
		stream := t.stream(id)
		if earlier, err := t.checkDraft(stream, d); earlier.Number != 0 || err != nil {
			return earlier, err
		}
		if refusal := t.fits(stream, d.cost(d.tail)); refusal != 0 {
			return message.Position{}, refusal
		}
		if d.inPieces() {
			t.putPieces(stream, BodyID(d.Tag), 0, body)
		}
		return t.addReply(stream, d), nil
	})
	if errors.Is(err, errPieces) {
		var earlier []byte
		earlier, err = s.join(ctx, id, BodyID(position.Hash), d.Size)
		if err == nil && !bytes.Equal(earlier, body) {
			return 0, ErrConflict
		} else if errors.Is(err, ErrNotFound) {
			err = nil // withdrawn meanwhile
		}
	}
	return position.Number, err
}

// ReplyFile is Reply for size bytes of content, which the source will download. A
// repeat of its key must have the same name and size, and its content is not read.
func (s *Store) ReplyFile(ctx context.Context, id message.StreamID, name string, size int64, content io.Reader, idempotency string) (uint64, error) {
	if size < 0 || len(name) > message.MaxNameSize {
		return 0, fmt.Errorf("%w: a file needs a size, and a name of at most %d bytes", ErrInvalid, message.MaxNameSize)
	}
	d := draft{replyRecord{Tag: randomID(), Size: size, File: true}, []byte(name), idempotency}
	body := BodyID(d.Tag)
	defer s.Discard(context.WithoutCancel(ctx), id, body) //nolint:errcheck // else a sweep does
	earlier, err := transact(ctx, s, operation{}, func(t *txn) (message.Position, error) {
		stream := t.stream(id)
		if earlier, err := t.checkDraft(stream, d); earlier.Number != 0 || err != nil {
			return earlier, err
		}
		if refusal := t.fits(stream, min(size, math.MaxInt64/2)+int64(len(name))+entryCost); refusal != 0 {
			return message.Position{}, refusal
		}
		t.charge(stream, size+entryCost)
		t.openSpool(stream, body, size)
		return message.Position{}, nil
	})
	if earlier.Number != 0 || err != nil {
		return earlier.Number, err
	}
	if err := s.spoolFile(ctx, id, d, content); err != nil {
		return 0, err
	}
	position, err := transact(ctx, s, operation{}, func(t *txn) (message.Position, error) {
		stream := t.stream(id)
		if earlier, err := t.checkDraft(stream, d); earlier.Number != 0 || err != nil {
			return earlier, err
		}
		if record, _ := load[spoolRecord](t, spoolKey(id, body)); record.Active == 0 {
			return message.Position{}, message.ErrBusy
		}
		t.tx.Delete(spoolKey(id, body))
		t.charge(stream, -size-entryCost) // the reply takes the spool's place
		return t.addReply(stream, d), nil
	})
	return position.Number, err
}

func (s *Store) spoolFile(ctx context.Context, id message.StreamID, d draft, content io.Reader) error {
	for offset, more := int64(0), true; more; more = offset < d.Size {
		piece := Incoming{Body: make([]byte, min(d.Size-offset, groupBytes/2)), Of: BodyID(d.Tag), Offset: offset, Size: d.Size}
		if _, err := io.ReadFull(content, piece.Body); err != nil {
			return fmt.Errorf("%w: reading the file: %w", ErrInvalid, err)
		}
		if err := s.update(ctx, operation{bytes: len(piece.Body)}, func(t *txn) error {
			if refusal := t.spool(t.stream(id), piece); refusal != 0 {
				return refusal
			}
			return nil
		}); err != nil {
			return err
		}
		offset += int64(len(piece.Body))
	}
	// A size that was left out or too small must not pass for the whole file.
	if extra, _ := io.ReadFull(content, make([]byte, 1)); extra > 0 {
		return fmt.Errorf("%w: the file is longer than its size", ErrInvalid)
	}
	return nil
}

// checkDraft returns the reply that d repeats, if any, or why the stream can get no more.
func (t *txn) checkDraft(s *stream, d draft) (earlier message.Position, _ error) {
	if !s.exists() {
		return earlier, ErrNotFound
	}
	earlier.Number, _ = load[uint64](t, idempotencyKey(s.id, d.key))
	if earlier.Number == 0 {
		if refusal := t.standing(s); refusal != 0 {
			return earlier, refusal
		}
		return earlier, nil
	}
	record, tail := load[replyRecord](t, replyKey(s.id, earlier.Number))
	earlier.Hash = record.Tag
	switch {
	case record.Withdrawn:
	case record.File != d.File || record.Size != d.Size || !bytes.Equal(tail, d.tail):
		return message.Position{}, ErrConflict
	case !record.File && record.inPieces():
		return earlier, errPieces
	}
	return earlier, nil
}

func (t *txn) addReply(s *stream, d draft) message.Position {
	s.LastReply = message.Position{Number: s.LastReply.Number + 1, Hash: d.Tag}
	d.Time, d.Head = t.now.UnixMilli(), t.Head
	t.putReply(s, s.LastReply.Number, d.replyRecord, d.tail)
	if d.key != "" {
		t.put(idempotencyKey(s.id, d.key), s.LastReply.Number, nil)
	}
	t.announce(replied, s, s.LastReply.Number)
	return s.LastReply
}

// putReply stores a new reply's record, with all that withdraw takes away.
func (t *txn) putReply(s *stream, number uint64, record replyRecord, tail []byte) {
	t.charge(s, record.cost(tail))
	t.put(replyKey(s.id, number), record, tail)
	t.tx.Put(record.timer(s.id, number), nil)
	t.tx.Put(record.untrimmed(s.id, number), nil)
}

func (r replyRecord) timer(id message.StreamID, number uint64) key {
	return in(timerReply).time(r.Time).id(id).number(number)
}

func (r replyRecord) untrimmed(id message.StreamID, number uint64) key {
	return in(tableUntrimmed).cursor(r.Head).id(id).number(number)
}

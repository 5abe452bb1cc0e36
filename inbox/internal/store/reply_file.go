package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"

	"lanternpost/internal/message"
)

// storedFile is an attachment, or the file in a reply.
type storedFile struct {
	content
	origin   origin
	digested bool // origin is the digest of the content
}

// original returns the file that a FileRef names, or nil, and what saves a change to its content.
func (t *txn) original(ref FileRef) (_ *storedFile, save func(content), _ error) {
	if ref.Cursor != 0 {
		entry, found := load[entryRecord](t, logKey(ref.Cursor))
		if !found || entry.Number != 0 {
			return nil, nil, nil
		}
		return &storedFile{entry.content, origin(entry.id(ref.Cursor)), false}, func(c content) {
			entry.content = c
			t.save(logKey(ref.Cursor), &entry)
		}, nil
	}
	k := replyKey(t.names.alias(ref.Stream), ref.Number)
	reply, _ := load[replyRecord](t, k)
	if !reply.File || ref.Key != "" && ref.Key != PresentReply && reply.Key != t.names.idempotency(ref.Stream, ref.Key) {
		return nil, nil, nil
	}
	return &storedFile{reply.content, cmp.Or(reply.Origin, origin(reply.Tag)), reply.Digested}, func(c content) {
		reply.content = c
		t.save(k, &reply)
	}, nil
}

// forward is addDraft, for a reply that shares a stored file. A repeat succeeds even if that file
// has been deleted since, or its database does not answer.
func (t *txn) forward(s *stream, d Draft, digest [16]byte, ahead error) (uint64, error) {
	t.needAllLanes()
	if len(d.File.Name) > message.MaxNameSize {
		return 0, fmt.Errorf("%w: a file's name has at most %d bytes", ErrInvalid, message.MaxNameSize)
	}
	var file *storedFile
	var save func(content)
	var unavailable error
	if d.foreign == nil {
		file, save, unavailable = t.original(*d.File)
	} else {
		file, save, unavailable = t.copyOf(d.foreign)
	}
	asked := fileRequest(d.Key, *d.File, file)
	record := replyRecord{Key: digest, File: true, content: content{Size: unknownSize}, Tail: []byte(d.File.Name)}
	if file != nil {
		record.content, record.Origin, record.Digested = file.content, file.origin, file.digested
	}
	earlier, err := t.checkDraft(s, record, asked, func(held replyRecord) error {
		switch {
		case !held.File || string(held.Tail) != d.File.Name:
			return ErrConflict
		case file == nil:
			return unavailable
		case held.Body == file.Body || held.Body == d.alike:
			return nil
		case d.foreign != nil && d.foreign.err != nil:
			return d.foreign.err
		}
		return ErrConflict
	})
	switch {
	case errors.Is(err, ErrConflict) && file == nil:
		return 0, cmp.Or(unavailable, err) // only the file itself can say that it is another
	case earlier != 0 || err != nil:
		return earlier, err
	case file == nil || ahead != nil:
		return 0, cmp.Or(ahead, unavailable, ErrNotFound)
	}
	if refusal := t.makeRoom(s, need{account: &s.Received, size: record.cost(), shared: record.Size}); refusal != 0 {
		return 0, refusal
	} else if unavailable != nil {
		return 0, unavailable
	}
	t.share(&s.Received, &record.content)
	save(record.content)
	t.charge(s, &s.Received, record.cost()-record.Size)
	return t.addReply(s, record, asked), nil
}

// ReplyFile is Reply for size bytes of content, which the source will download. A repeat
// of its key stores nothing, but its content is read, to see that it is the same.
func (store *Store) ReplyFile(ctx context.Context, id message.StreamID, name string, size int64, from io.Reader, idempotency string) (uint64, error) {
	s := store.of(id)
	if size < 0 || len(name) > message.MaxNameSize {
		return 0, fmt.Errorf("%w: a file needs a size, and a name of at most %d bytes", ErrInvalid, message.MaxNameSize)
	}
	file := replyRecord{File: true, content: content{Body: NewBodyID(), Size: size}, Tail: []byte(name)}
	defer s.discard(context.WithoutCancel(ctx), id, file.Body) //nolint:errcheck // else a sweep does
	used, err := onStream(ctx, s, id, operation{}, func(t *txn, stream *stream) (keyRecord, error) {
		digest := t.names.idempotency(id, idempotency)
		if used, err := t.usedKey(stream, digest); used.Number != 0 || err != nil {
			return used, err
		}
		if refusal := t.makeRoom(stream, need{
			account: &stream.Received, size: min(size, math.MaxInt64/2) + int64(len(name)) + entryCost,
			replaces: func(spool spoolRecord) bool { return idempotency != "" && spool.Key == digest },
		}); refusal != 0 {
			return keyRecord{}, refusal
		}
		t.openSpool(stream, file.Body, spoolRecord{Size: size, Reply: true, Key: digest})
		return keyRecord{}, nil
	})
	if err != nil {
		return 0, err
	}
	sum := sha256.New()
	if from = io.TeeReader(from, sum); used.Number != 0 {
		err = readFile(from, size, func(int64, []byte) error { return nil })
	} else {
		err = s.spoolFile(ctx, id, file.content, from)
	}
	if err != nil {
		return 0, err
	}
	file.Origin, file.Digested = origin(sum.Sum(nil)), true
	var alike BodyID
	if used.isBare() {
		if alike, err = s.bodyIfAlike(ctx, id, used.Number, file.Origin); err != nil {
			return 0, err
		}
	}
	return onStream(ctx, s, id, operation{}, func(t *txn, stream *stream) (uint64, error) {
		// The same reply can be asked for again by naming it as a stored file.
		record, asked := file, fileRequest(idempotency, FileRef{Name: name, Stream: id, Number: stream.Replies.Count + 1}, &storedFile{origin: file.Origin})
		record.Key = t.names.idempotency(id, idempotency)
		if earlier, err := t.checkDraft(stream, record, asked, func(held replyRecord) error {
			return conflictUnless(held.File && held.Body == alike && string(held.Tail) == name)
		}); earlier != 0 || err != nil {
			return earlier, err
		}
		if spool, found := load[spoolRecord](t, spoolKey(stream.alias, file.Body)); !found || spool.Received != size {
			return 0, message.ErrBusy // a retry, a sweep or a restore has taken all or part of it
		}
		t.delete(spoolKey(stream.alias, file.Body)) // the reply takes its place
		t.count(&stream.Received, int64(len(name)))
		return t.addReply(stream, record, asked), nil
	})
}

// bodyIfAlike returns the body of a reply that is held and is a file with the given digest, or else zero.
func (s *shard) bodyIfAlike(ctx context.Context, id message.StreamID, number uint64, digest origin) (BodyID, error) {
	var own origin
	held, err := fetch[replyRecord](ctx, s, replyKey(s.alias(id), number))
	if err == nil && held.File {
		own, err = s.digestOf(ctx, held.content)
	}
	if err == nil && own == digest {
		return held.Body, nil
	} else if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return BodyID{}, err
}

func (s *shard) digestOf(ctx context.Context, c content) (origin, error) {
	sum := sha256.New()
	_, err := io.Copy(sum, &bodyReader{ctx: ctx, from: s, content: c})
	return origin(sum.Sum(nil)), err
}

func (s *shard) spoolFile(ctx context.Context, id message.StreamID, file content, from io.Reader) error {
	return readFile(from, file.Size, func(offset int64, part []byte) error {
		op := operation{bytes: len(part), expect: []key{spoolKey(s.alias(id), file.Body)}}
		return s.update(ctx, id, op, func(t *txn, stream *stream) error {
			if refusal := t.spool(stream, Incoming{Body: part, Of: file.Body, Offset: offset, Size: file.Size}); refusal != 0 {
				return refusal
			}
			return nil
		})
	})
}

// readFile passes on a file of exactly size bytes, in parts that use may keep.
func readFile(from io.Reader, size int64, use func(offset int64, part []byte) error) error {
	for offset := int64(0); offset < size; {
		part := make([]byte, min(size-offset, groupBytes/2))
		if _, err := io.ReadFull(from, part); err != nil {
			return fmt.Errorf("%w: reading the file: %w", ErrInvalid, err)
		} else if err := use(offset, part); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	// A size that was left out or too small must not pass for the whole file.
	if extra, err := io.ReadFull(from, make([]byte, 1)); extra > 0 {
		return fmt.Errorf("%w: the file is longer than its size", ErrInvalid)
	} else if err != io.EOF {
		return fmt.Errorf("%w: reading the file: %w", ErrInvalid, err)
	}
	return nil
}

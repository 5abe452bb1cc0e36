package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"lanternpost/internal/message"
	"lanternpost/internal/seal"
)

// storedFile is an attachment, or the file in a reply.
type storedFile struct {
	content
	origin   origin
	digested bool // origin is the digest of the content
}

// original returns the file that a FileRef names, or nil, and what saves a change to its content.
func (t *txn) original(ref FileRef) (_ *storedFile, save func(content), _ error) {
	if ref.isAttachment() {
		k := logKey(ref.Ref.Place())
		entry, found := load[entryRecord](t, k)
		if !ref.Ref.HasID() {
			return nil, nil, fmt.Errorf("%w: a place alone names no file, so give its ref", ErrInvalid)
		} else if !found || entry.Number != 0 || !entry.isNamedBy(ref.Ref) {
			return nil, nil, nil
		}
		return &storedFile{entry.content, origin(entry.id(ref.Ref.Place())), false}, func(c content) {
			entry.content = c
			t.save(k, &entry)
		}, nil
	}
	s := t.stream(ref.Stream)
	named, err := t.namesReply(s, ref.Ref, ref.Key)
	reply, _ := t.reply(s, ref.Ref.Number)
	if !named || !reply.File {
		return nil, nil, err
	}
	return &storedFile{reply.content, cmp.Or(reply.Origin, origin(reply.Tag)), reply.Digested}, func(c content) {
		reply.content = c
		t.save(replyKey(s.alias, ref.Ref.Number), &reply)
	}, nil
}

// forward is addDraft, for a reply that shares a stored file. A repeat succeeds even if that file
// has been deleted since, or its database does not answer.
func (t *txn) forward(s *stream, d Draft, ahead error) (Ref, error) {
	if len(d.File.Name) > message.MaxNameSize {
		return Ref{}, fmt.Errorf("%w: a file's name has at most %d bytes", ErrInvalid, message.MaxNameSize)
	}
	var file *storedFile
	var save func(content)
	var unavailable error
	if d.foreign == nil {
		file, save, unavailable = t.original(*d.File)
	} else {
		file, save, unavailable = t.copyOf(d.foreign)
	}
	if errors.Is(unavailable, ErrInvalid) {
		return Ref{}, unavailable
	}
	d.request = fileRequest(d.Key, *d.File, file)
	earlier, err := t.checkDraft(s, d, func(held replyRecord) error {
		switch {
		case !held.File || string(held.Tail) != d.File.Name:
			return ErrConflict
		case file == nil:
			return cmp.Or(unavailable, ErrKeyExpired)
		case held.Body == file.Body || held.Body == d.alike:
			return nil
		case d.foreign != nil && d.foreign.err != nil:
			return d.foreign.err
		}
		return ErrConflict
	})
	switch {
	case errors.Is(err, ErrConflict) && file == nil:
		return Ref{}, cmp.Or(unavailable, err) // only the file itself can say that it is another
	case earlier.Number != 0 || err != nil:
		return earlier, err
	case file == nil || ahead != nil:
		return Ref{}, cmp.Or(ahead, unavailable, ErrNotFound)
	}
	record := replyRecord{File: true, content: file.content, Origin: file.origin, Digested: file.digested, Tail: []byte(d.File.Name)}
	if d.read.body == file.Body {
		record.Digest = d.read.digest
	}
	if refusal := t.makeRoom(s, need{account: &s.Received, size: record.cost(), shared: record.Size}); refusal != 0 {
		return Ref{}, refusal
	} else if unavailable != nil {
		return Ref{}, unavailable
	}
	t.share(&s.Received, &record.content)
	save(record.content)
	t.charge(s, &s.Received, record.cost()-record.Size)
	return t.addReply(s, d, record), nil
}

// addSpooled is addDraft, for a file that is in a spool unless the draft is a repeat.
func (t *txn) addSpooled(s *stream, d Draft, file replyRecord, known *knownPlace) (Ref, error) {
	// The same reply can be asked for again by naming it as a stored file.
	self, stored := FileRef{Name: string(file.Tail), Stream: s.id}, &storedFile{origin: file.Origin}
	d.request = fileRequest(d.Key, self, stored)
	self.Ref = NewRef(0, MessageID(t.replyID(d)))
	d.request = fileRequest(d.Key, self, stored)
	if earlier, err := t.checkDraft(s, d, func(held replyRecord) error {
		return conflictUnless(held.File && held.Body == d.alike && string(held.Tail) == self.Name)
	}); errors.Is(err, ErrConflict) && seal.IsFileName(self.Name) {
		return Ref{}, cmp.Or(t.unmended(s, d, file.content), err)
	} else if err != nil {
		return Ref{}, err
	} else if earlier.Number != 0 {
		return earlier, t.mendFile(s, earlier.Number, file.content)
	}
	if spool, found := load[spoolRecord](t, spoolKey(s.alias, file.Body)); !found || spool.Received != file.Size {
		return Ref{}, message.ErrBusy // a retry, a sweep or a restore has taken all or part of it
	} else if spool.Overtaken && known != nil {
		return Ref{}, ErrOutdated
	}
	t.delete(spoolKey(s.alias, file.Body)) // the reply takes its place
	t.count(&s.Received, int64(len(file.Tail)))
	return t.addReply(s, d, file), nil
}

// readFile passes on a file of exactly size bytes, in parts that use may keep only if it fails.
func readFile(from io.Reader, size int64, use func(offset int64, part []byte) error) error {
	part := make([]byte, min(size, groupBytes/2))
	for offset := int64(0); offset < size; {
		part = part[:min(size-offset, int64(len(part)))]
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

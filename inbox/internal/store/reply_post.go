package store

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"

	"lanternpost/internal/message"
)

// ReplyFile is Reply for size bytes of content, which the source will download, in place of the draft's
// Body and File. A repeat of its key is read, to see that it is the same, and is stored only if the first is damaged.
func (store *Store) ReplyFile(ctx context.Context, d Draft, name string, size int64, from io.Reader) (Ref, error) {
	if size < 0 || len(name) > message.MaxNameSize {
		return Ref{}, fmt.Errorf("%w: a file needs a size, and a name of at most %d bytes", ErrInvalid, message.MaxNameSize)
	}
	shard, file := store.of(d.Stream), postedFile{draft: d, name: name, content: content{Body: NewBodyID(), Size: size}}
	defer store.Discard(context.WithoutCancel(ctx), d.Stream, file.Body) //nolint:errcheck // else a sweep does
	begin := beginFileCall{file: file, known: knownOf(ctx, shard)}
	err := store.do(ctx, shard, &begin)
	if store.findHorizonAfter(ctx, shard, err); err != nil {
		return Ref{}, err
	}
	defer store.keepSpoolIn(shard, d.Stream, file.Body)()
	sum := sha256.New()
	if from = io.TeeReader(from, sum); begin.used.Number != 0 {
		err = readFile(from, size, func(int64, []byte) error { return nil })
	} else {
		err = store.spoolFile(ctx, shard, d.Stream, file.content, from)
	}
	digest := origin(sum.Sum(nil))
	if err == nil && begin.used.isBare() {
		file.draft.alike, err = store.bodyIfAlike(ctx, d.Stream, begin.used.Number, digest)
	}
	if err != nil {
		return Ref{}, err
	}
	end := endFileCall{file: file, digest: digest, known: begin.known}
	err = store.do(ctx, shard, &end)
	store.findHorizonAfter(ctx, shard, err)
	return end.ref, err
}

// postedFile is what ReplyFile was asked for.
type postedFile struct {
	draft Draft
	name  string
	content
}

// beginFile opens a spool for a file, unless its key has been used for one that is sound or deleted.
func (s *shard) beginFile(ctx context.Context, file postedFile, known *knownPlace) (keyRecord, error) {
	used, err := s.beginSpool(ctx, file, known, false)
	if err != nil || used.Number == 0 || used.isBare() { // bodyIfAlike reads the last kind
		return used, err
	} else if damaged, err := s.holdsDamagedFile(ctx, file.draft.Stream, used.Number); !damaged {
		return used, err
	}
	return s.beginSpool(ctx, file, known, true)
}

func (s *shard) beginSpool(ctx context.Context, file postedFile, known *knownPlace, mends bool) (keyRecord, error) {
	return onStream(ctx, s, file.draft.Stream, operation{}, func(t *txn, stream *stream) (keyRecord, error) {
		d := t.withDigest(file.draft)
		if used, err := t.usedKey(stream, d); used.Number != 0 && !mends || err != nil {
			return used, err
		} else if err := t.checkNotOvertaken(deletionVerdicts, stream.id, known); err != nil {
			return keyRecord{}, err
		}
		return keyRecord{}, t.openReplySpool(stream, file.content, spoolRecord{Key: d.digest, Mends: mends, Renewed: t.leaseStart()}, need{
			size:     min(file.Size, math.MaxInt64/2) + int64(len(file.name)) + entryCost,
			replaces: func(spool spoolRecord) bool { return d.Key != "" && spool.Key == d.digest },
		})
	})
}

// openReplySpool does nothing if it is repeated.
func (t *txn) openReplySpool(s *stream, file content, record spoolRecord, n need) error {
	if n.account = &s.Received; t.get(spoolKey(s.alias, file.Body)) != nil {
		return nil
	} else if refusal := t.makeRoom(s, n); refusal != 0 {
		return refusal
	}
	record.Size, record.Reply = file.Size, true
	t.openSpool(s, file.Body, record)
	return nil
}

// hasSpooled reports whether a piece is stored already, as when its call is repeated after a failover.
func (t *txn) hasSpooled(s *stream, piece Incoming) bool {
	spool, _ := load[spoolRecord](t, spoolKey(s.alias, piece.Of))
	return piece.Offset < spool.Received
}

func (store *Store) spoolFile(ctx context.Context, shard int, id message.StreamID, file content, from io.Reader) error {
	return readFile(from, file.Size, func(offset int64, part []byte) error {
		return store.do(ctx, shard, &partCall{stream: id, part: Incoming{Body: part, Of: file.Body, Offset: offset, Size: file.Size}})
	})
}

func (s *shard) spoolPart(ctx context.Context, id message.StreamID, part Incoming) error {
	op := operation{bytes: len(part.Body), harmless: true}
	return s.update(ctx, id, op, func(t *txn, stream *stream) error {
		if t.hasSpooled(stream, part) {
			return nil
		} else if refusal := t.spool(stream, part); refusal != 0 {
			return refusal
		}
		return nil
	})
}

// overtakeFiles marks some of the files that are on their way to a stream, for a deletion or a withdrawal. The verdict of that
// would not do at their ends, since the deletions of streams that share it could keep a long file from ever arriving.
func (t *txn) overtakeFiles(s *stream, which func(BodyID, spoolRecord) bool) {
	spools, _ := rowsOf[spoolRecord](t, in(tableSpool).id(s.alias))
	for body, spool := range spools {
		if spool.Reply && which(body, spool) {
			spool.Overtaken = true
			t.save(spoolKey(s.alias, body), &spool)
		}
	}
}

// endFile adds the reply for a file that has been read whole.
func (s *shard) endFile(ctx context.Context, k ticket, file postedFile, digest origin, known *knownPlace) (Ref, error) {
	record := replyRecord{File: true, content: file.content, Origin: digest, Digested: true, Tail: []byte(file.name)}
	var spooled bool
	ref, err := onStream(ctx, s, file.draft.Stream, operation{}, func(t *txn, stream *stream) (Ref, error) {
		d := t.withDigest(file.draft)
		spooled = t.get(spoolKey(stream.alias, file.Body)) != nil
		record.Retried = d.Key != "" && len(t.spoolsOf(stream, &stream.Received, d.digest)) > 1
		result := t.once(k, 1, func(int) (Ref, error) { return t.addSpooled(stream, d, record, known) })[0]
		return result.Ref, result.Err
	})
	if err != nil || spooled {
		return ref, err
	} else if damaged, err := s.holdsDamagedFile(ctx, file.draft.Stream, ref.Number); !damaged {
		return ref, err
	}
	return Ref{}, message.ErrBusy // a retry or a sweep has taken the spool that was to mend it
}

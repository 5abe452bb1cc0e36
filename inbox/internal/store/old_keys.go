package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"

	"lanternpost/internal/message"
)

// A key from before format 4 is bare: it has no request, and the store cannot make one, since it lacks the key's
// text. So a repeat is compared with the reply while that is held, and gets ErrKeyExpired afterwards.

func (r keyRecord) isBare() bool { return r.Number != 0 && r.request == request{} }

// outlinedKey finds a bare key where formats 4 and 5 moved it as they deleted its reply.
func (t *txn) outlinedKey(digest [16]byte) keyRecord {
	moved, _ := load[keyRecord](t, idempotencyKey(digestUnder(string(digest[:]), 'p', nil, nil)))
	return keyRecord{Number: moved.Number}
}

// oldRef is the Ref that formats 4 and 5 gave the request for a stored file, which went by its place or number.
func (d Draft) oldRef() [16]byte {
	place, number := uint64(0), d.File.Ref.Number
	if d.File.isAttachment() {
		place, number = number, 0
	}
	return digestUnder(d.Key, 'r', keyBuilder(nil).number(place).id(d.File.Stream).number(number), []byte(d.File.Name))
}

// keysPastTrail returns how many of a stream's first keys may have left their trail. One from before
// format 4 leaves with its reply's ID, and nothing says how many of those replies had one.
func (s *stream) keysPastTrail() uint64 {
	return min(s.Inherited, s.Replies.forgotten()) + s.Keys.forgotten()
}

// bodyIfAlike returns the body of a reply that is held and is a file with the given digest, or else zero.
func (store *Store) bodyIfAlike(ctx context.Context, id message.StreamID, number uint64, digest origin) (BodyID, error) {
	call := alikeCall{stream: id, number: number, digest: digest}
	err := store.do(ctx, store.of(id), &call)
	return call.body, err
}

func (s *shard) bodyIfAlike(ctx context.Context, id message.StreamID, number uint64, digest origin) (BodyID, error) {
	var own origin
	held, err := fetch[replyRecord](ctx, s, replyKey(s.alias(id), number))
	if err == nil && held.File {
		own, err = digestOf(s.reader(ctx, held.content))
	}
	if err == nil && own == digest {
		return held.Body, nil
	} else if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return BodyID{}, err
}

func digestOf(file io.Reader) (origin, error) {
	sum := sha256.New()
	_, err := io.Copy(sum, file)
	return origin(sum.Sum(nil)), err
}

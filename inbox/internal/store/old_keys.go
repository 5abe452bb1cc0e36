package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"lanternpost/internal/base/kv"
)

// A key from before format 4 has no request, and the store cannot make one, since it lacks the key's
// text. So a repeat is compared with the reply while that is held, and then with an outline of it.

// isBare reports whether a key is from before format 4, and has no outline.
func (r keyRecord) isBare() bool { return r.Number != 0 && r.request == request{} }

// unknownSize is that of a stored file which has been deleted.
const unknownSize = -1

// outline returns the request for what a reply's record says: a small text, or else a size and any
// name. It is keyed with the key's digest, which is not stored beside it.
func (r replyRecord) outline() (o request) {
	secret, kind, tail := string(r.Key[:]), byte('t'), r.Tail
	if r.File {
		kind, o.Ref = 'f', digestUnder(secret, 'r', nil, r.Tail)
	} else if r.inPieces() {
		tail = nil
	}
	if r.Size != unknownSize {
		o.Content = digestUnder(secret, kind, binary.BigEndian.AppendUint64(nil, uint64(r.Size)), tail)
	}
	return o
}

// keysForgotten returns how many of a stream's first keys may be forgotten. One from before
// format 4 leaves with its reply's tag, and nothing says how many of those replies had one.
func (s *stream) keysForgotten() uint64 {
	return min(s.Inherited, s.Replies.forgotten()) + s.Keys.forgotten()
}

// digestOldReplies reads each reply in pieces that has a bare key, since its deletion could not. It passes over damage.
func (s *shard) digestOldReplies(ctx context.Context) error {
	shared := map[BodyID]origin{}
	return s.each(ctx, in(tableReply), in(tableReply).end(), nil, func(pair kv.Pair) (task, error) {
		found, err := decode[replyRecord](pair.Value)
		if err != nil || !found.inPieces() || found.Key == [16]byte{} || found.KeyPlace != 0 || found.Origin != (origin{}) {
			return task{}, err
		}
		digest, known := shared[found.Body]
		if !known {
			if digest, err = s.digestOf(ctx, found.content); errors.Is(err, ErrNotFound) {
				return task{}, nil // another process has deleted it
			} else if err != nil {
				return task{}, err
			} else if found.Shared {
				shared[found.Body] = digest
			}
		}
		return s.streamTask(pair.Key, func(t *txn, _ *stream) {
			if record, _ := load[replyRecord](t, pair.Key); record.Body == found.Body {
				record.Origin = digest
				t.save(pair.Key, &record)
			}
		}), nil
	})
}

// whole keys the digest of a reply's content as its outline is keyed. It is zero for zero.
func (r replyRecord) whole(digest origin) [16]byte {
	if digest == (origin{}) {
		return [16]byte{}
	}
	return digestUnder(string(r.Key[:]), 'w', digest[:], nil)
}

// draftDigest returns the digest of a draft's content, or zero for a stored file that has none.
func (r replyRecord) draftDigest() origin {
	if r.File {
		return origin(r.digest())
	}
	sum := sha256.Sum256(r.Tail)
	return origin(sum[:])
}

// outlinePlace stands for a key's digest once it has an outline, and does not give it away.
func outlinePlace(digest [16]byte) [16]byte { return digestUnder(string(digest[:]), 'p', nil, nil) }

// leaveOutline replaces the bare key of a reply that is being deleted.
func (t *txn) leaveOutline(s *stream, number uint64, record replyRecord) {
	place := outlinePlace(record.Key)
	t.dropKey(record.Key)
	t.putKey(place, keyRecord{Number: number, request: record.outline(), Whole: record.whole(record.Origin)})
	t.replies(s).set(number, len(record.Tag), place)
	s.Outlined = true
}

// checkOldKey fails if a draft can be told from the reply that its key was used for. A retry must
// still succeed where too little is left of that, so the transaction then only notes its doubt.
func (t *txn) checkOldKey(s *stream, used keyRecord, draft replyRecord, compare func(held replyRecord) error) (err error) {
	record, held := t.reply(s, used.Number)
	if held {
		err = compare(record)
	} else if used.outlined {
		err = conflictUnless(draft.outline().repeats(used.request))
		if whole := draft.whole(draft.draftDigest()); err == nil && whole != [16]byte{} && used.Whole != [16]byte{} {
			err = conflictUnless(whole == used.Whole)
		}
	}
	return err
}

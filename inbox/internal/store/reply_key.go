package store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// request is what a key was used for, which outlasts the reply. Its digests are keyed with the key's
// text, which is not stored. So they confirm no guess at a deleted reply without a guess at its key.
type request struct {
	Content [16]byte // a text, or a file's name and origin
	Ref     [16]byte // a stored file's name and FileRef, which still tell once that file is deleted
}

// origin is the same for two files only if they have the same content. It is the digest of a file
// that the service posted, or an attachment's ID, and a file that is sent on keeps it.
type origin [16]byte

// digestUnder returns the digest of a kind of request, or zero if there is no key.
func digestUnder(key string, kind byte, fixed, rest []byte) [16]byte {
	if key == "" {
		return [16]byte{}
	}
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write(append([]byte{kind}, fixed...))
	mac.Write(rest)
	return [16]byte(mac.Sum(nil))
}

func textRequest(key string, body []byte) request {
	return request{Content: digestUnder(key, 't', nil, body)}
}

// fileRequest has no Content if the file is nil, as once it has been deleted.
func fileRequest(key string, ref FileRef, file *storedFile) (r request) {
	if file != nil {
		r.Content = digestUnder(key, 'f', file.origin[:], []byte(ref.Name))
	}
	r.Ref = digestUnder(key, 'r', keyBuilder(nil).cursor(ref.Cursor).id(ref.Stream).number(ref.Number), []byte(ref.Name))
	return r
}

func (r request) repeats(earlier request) bool {
	if r.Content == [16]byte{} {
		return r.Ref == earlier.Ref
	}
	return r.Content == earlier.Content
}

// usedKey returns what a key was used for, or else why the stream can get no more. The Number of a
// key that is new is 0.
func (t *txn) usedKey(s *stream, digest [16]byte) (keyRecord, error) {
	if !s.exists() {
		return keyRecord{}, ErrNotFound
	}
	if used := t.keyOf(s, digest); used.Number != 0 {
		return used, nil
	}
	if refusal := t.standing(s); refusal != 0 {
		return keyRecord{}, refusal
	}
	return keyRecord{}, nil
}

// keyOf returns the zero record for a key that is new, or for none.
func (t *txn) keyOf(s *stream, digest [16]byte) keyRecord {
	if digest == [16]byte{} {
		return keyRecord{}
	}
	used, found := load[keyRecord](t, idempotencyKey(digest))
	if !found && s.Outlined {
		used, found = load[keyRecord](t, idempotencyKey(outlinePlace(digest)))
		used.outlined = found
	}
	return used
}

// checkDraft returns the number of the reply that a request repeats, if any, or why it can have none.
// Only a key from before format 4 needs the draft itself.
func (t *txn) checkDraft(s *stream, draft replyRecord, asked request, compare func(held replyRecord) error) (earlier uint64, _ error) {
	used, err := t.usedKey(s, draft.Key)
	switch {
	case used.Number == 0:
		return 0, err
	case used.isBare() || used.outlined:
		err = t.checkOldKey(s, used, draft, compare)
	default:
		err = conflictUnless(asked.repeats(used.request))
	}
	if err != nil {
		return 0, err
	}
	t.announce(noticeReply, s, used.Number) // the first call's process may have died before it did
	return used.Number, nil
}

func conflictUnless(same bool) error {
	if same {
		return nil
	}
	return ErrConflict
}

// keys returns the trail of a stream's keys. A key is recognised while it is in the trail, and
// after that for as long as its reply is held.
func (t *txn) keys(s *stream) openTrail {
	return openTrail{&s.Keys, keyTrail, t, s.alias, func(_ uint64, item []byte) {
		t.dropKeyUnlessHeld(s, [16]byte(item), lastNumber(item))
	}}
}

// replies returns the trail of a stream's replies, which before format 4 was that of its keys too.
func (t *txn) replies(s *stream) openTrail {
	return openTrail{&s.Replies, replyTrail, t, s.alias, func(number uint64, item []byte) {
		t.dropKeyUnlessHeld(s, [16]byte(item[16:]), number)
	}}
}

// addKey returns a key's place in the trail, or 0 for no key.
func (t *txn) addKey(s *stream, digest [16]byte, use keyRecord) uint64 {
	if digest == [16]byte{} {
		return 0
	}
	t.keys(s).add(binary.BigEndian.AppendUint64(digest[:], use.Number))
	t.putKey(digest, use)
	return s.Keys.Count
}

func (t *txn) putKey(digest [16]byte, use keyRecord) {
	t.save(idempotencyKey(digest), &use)
	t.remember(rowCost)
}

func (t *txn) dropKeyUnlessHeld(s *stream, digest [16]byte, number uint64) {
	if digest == [16]byte{} {
		return
	}
	if _, held := t.reply(s, number); !held {
		t.dropKey(digest)
	}
}

// releaseKey drops the key of a reply that is being deleted, unless a trail still has it.
func (t *txn) releaseKey(s *stream, number uint64, record replyRecord) {
	forgotten := record.KeyPlace <= s.Keys.forgotten()
	if record.KeyPlace == 0 {
		forgotten = number <= s.Replies.forgotten()
	}
	if forgotten && record.Key != [16]byte{} {
		t.dropKey(record.Key)
	} else if record.KeyPlace == 0 && record.Key != [16]byte{} {
		t.leaveOutline(s, number, record)
	}
}

func (t *txn) dropKey(digest [16]byte) {
	t.delete(idempotencyKey(digest))
	t.remember(-rowCost)
}

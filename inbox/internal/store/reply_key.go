package store

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrKeyExpired is the answer to a key of which the store can no longer say whether the request repeats it, or that was withdrawn before it had a reply.
var ErrKeyExpired = errors.New("this key was withdrawn, or is too old for the inbox to tell whether the reply is a repeat, so nothing was added")

// withdrawnKey stands for the reply's number in the record of a key that was withdrawn first. It is the greatest that the archive keeps.
const withdrawnKey = 1<<48 - 1

// request is what a key was used for, which outlasts the reply. Its digests are keyed with the key's
// text, which is not stored. So they confirm no guess at a deleted reply without a guess at its key.
type request struct {
	Content [16]byte // a text, or a file's name and origin
	Ref     [16]byte // a stored file's name and ID, which still tell once that file is deleted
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

// fileRequest has no Content if the file is nil, as once it has been deleted. Its Ref leaves out the file's
// place or number, which a restore can change, and has no more of the ID than every ref gives.
func fileRequest(key string, ref FileRef, file *storedFile) (r request) {
	if file != nil {
		r.Content = digestUnder(key, 'f', file.origin[:], []byte(ref.Name))
	}
	which := [16]byte(ref.Ref.Short().id)
	if !ref.Ref.HasID() {
		which = digestUnder(ref.Key, 'k', nil, nil)
	}
	r.Ref = digestUnder(key, 'i', keyBuilder(nil).id(ref.Stream).id(which), []byte(ref.Name))
	return r
}

// repeats reports whether a draft asks for what its key was used for.
func (d Draft) repeats(earlier request) bool {
	if d.request.Content == [16]byte{} {
		return d.request.Ref == earlier.Ref || d.oldRef() == earlier.Ref
	}
	return d.request.Content == earlier.Content
}

// withDigest gives a draft the digest of its key under the transaction's secret.
func (t *txn) withDigest(d Draft) Draft {
	d.digest = t.names.idempotency(d.Stream, d.Key)
	return d
}

// usedKey returns what a draft's key was used for, or else why the draft cannot be added. The Number
// of a key that is new is 0.
func (t *txn) usedKey(s *stream, d Draft) (keyRecord, error) {
	if d.Serial != 0 && d.Key == "" {
		return keyRecord{}, fmt.Errorf("%w: a reply with a serial needs a key", ErrInvalid)
	} else if !s.exists() {
		return keyRecord{}, ErrNotFound
	}
	if used := t.keyOf(s, d.digest); used.Number == withdrawnKey {
		return keyRecord{}, ErrKeyExpired
	} else if used.Number != 0 {
		return used, nil
	} else if d.Serial != 0 && d.Serial <= s.Answers.ForgottenSerial {
		return keyRecord{}, ErrKeyExpired
	} else if refusal := t.standing(s); refusal != 0 {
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
		used = t.outlinedKey(digest)
	}
	if used.Number == 0 && s.Keys.forgotten() > 0 {
		old := t.fromArchive(s, archivedKeys, digest)
		used.Number, used.Content = old.Number, old.Content
	}
	return used
}

// checkDraft returns the ref of the reply that a draft repeats, if any, or why it can have none.
// Only a key from before format 4 needs the draft to be compared with the reply itself.
func (t *txn) checkDraft(s *stream, d Draft, compare func(held replyRecord) error) (earlier Ref, _ error) {
	used, err := t.usedKey(s, d)
	if used.Number == 0 {
		return Ref{}, err
	} else if !used.isBare() && used.Ref == [16]byte{} && d.request.Content == [16]byte{} && t.get(idempotencyKey(d.digest)) == nil {
		err = ErrKeyExpired // the archive knows a stored file only by its content, which has gone
	} else if !used.isBare() {
		err = conflictUnless(d.repeats(used.request))
	} else if record, held := t.reply(s, used.Number); held {
		err = compare(record)
	} else {
		err = ErrKeyExpired
	}
	if err != nil {
		return Ref{}, err
	}
	t.announce(noticeReply, s, used.Number) // the first call's process may have died before it did
	id := s.refID(t.replyPosition(s, used.Number))
	if d.request = used.request; id == (MessageID{}) {
		id = MessageID(t.replyID(d))
	}
	return NewRef(used.Number, id), nil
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

// addKey returns a key's number in the trail, or 0 for no key.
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
		t.dropKey(s, digest)
	}
}

// releaseKey drops the key of a reply that is being deleted, unless a trail still has it.
func (t *txn) releaseKey(s *stream, number uint64, record replyRecord) {
	forgotten := record.KeyNumber <= s.Keys.forgotten()
	if record.KeyNumber == 0 {
		forgotten = number <= s.Replies.forgotten()
	}
	if forgotten && record.Key != [16]byte{} {
		t.dropKey(s, record.Key)
	}
}

// dropKey forgets a key that has a serial, and keeps the highest of those. It archives any other.
func (t *txn) dropKey(s *stream, digest [16]byte) {
	used, _ := load[keyRecord](t, idempotencyKey(digest))
	if used.Serial == 0 && used.request != (request{}) && !s.ending {
		t.archiveReplyKey(s, digest, used)
	}
	s.Answers.ForgottenSerial = max(s.Answers.ForgottenSerial, used.Serial)
	t.delete(idempotencyKey(digest))
	t.remember(-rowCost)
}

package store

import "encoding/binary"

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

// outlinePlace stands for a key's digest once it has an outline, and does not give it away.
func outlinePlace(digest [16]byte) [16]byte { return digestUnder(string(digest[:]), 'p', nil, nil) }

// leaveOutline replaces the bare key of a reply that is being deleted.
func (t *txn) leaveOutline(s *stream, number uint64, record replyRecord) {
	place := outlinePlace(record.Key)
	t.dropKey(record.Key)
	t.putKey(place, keyRecord{Number: number, request: record.outline()})
	t.replies(s).set(number, len(record.Tag), place)
	s.Outlined = true
}

// checkOldKey fails if a draft can be told from the reply that its key was used for. A retry must
// still succeed where too little is left of that, so the transaction then only notes its doubt.
func (t *txn) checkOldKey(s *stream, used keyRecord, draft replyRecord, compare func(held replyRecord) error) (err error) {
	record, held := t.reply(s, used.Number)
	sure := false
	if held {
		err, sure = compare(record), draft.Size != unknownSize
	} else if used.outlined {
		err, sure = conflictUnless(draft.outline().repeats(used.request)), !draft.inPieces()
	}
	t.uncompared = t.uncompared || err == nil && !sure
	return err
}

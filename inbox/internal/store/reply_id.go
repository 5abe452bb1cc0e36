package store

import (
	"fmt"
	"slices"

	"lanternpost/internal/message"
)

// A restore gives the numbers of lost replies to new ones, and a reply that is posted again may get
// another. So a number counts only together with an ID or a key.

// replyID returns the ID for a draft whose request is known. With a key, it depends on nothing that a restore changes.
func (t *txn) replyID(d Draft) message.Hash {
	if d.Key == "" {
		return randomID()
	}
	return t.seals.digest(tableReply, t.seals.idempotency(d.Stream, d.Key), d.request.Content)
}

// replyPosition returns a reply's number and ID. The ID is zero if the store does not know it.
func (t *txn) replyPosition(s *stream, number uint64) message.Position {
	if number == 0 || number > s.Replies.forgotten() {
		return t.replies(s).position(number)
	}
	record, _ := t.reply(s, number)
	return message.Position{Number: number, Hash: record.Tag}
}

// refID returns the ID in a reply's ref. The tag of an earlier format starts like its
// neighbours', and a ref may have only the start, so there the halves change places.
func (s *stream) refID(reply message.Position) MessageID {
	if reply.Number+s.Answers.Untagged > s.Replies.Count {
		return MessageID(reply.Hash)
	}
	return MessageID(slices.Concat(reply.Hash[8:], reply.Hash[:8]))
}

// namesReply reports whether the reply that has a ref's number, held or not, is known to have the ref's ID and the
// key. One of the two may be left out.
func (t *txn) namesReply(s *stream, ref Ref, key string) (bool, error) {
	if !ref.HasID() && key == "" {
		return false, fmt.Errorf("%w: a number alone names no reply, so give its ref, or its number and key", ErrInvalid)
	}
	reply := t.replyPosition(s, ref.Number)
	id := s.refID(reply)
	hasID := !ref.HasID() || id != MessageID{} && (ref.Names(id) || ref == NewRef(ref.Number, MessageID(reply.Hash)))
	hasKey := key == "" || t.keyOf(s, t.names.idempotency(s.id, key)).Number == ref.Number
	return ref.Number != 0 && hasID && hasKey, nil
}

// holdsReply reports whether a reply that a source has been sent agrees with the store, as far as that can tell.
func (t *txn) holdsReply(s *stream, position message.Position) bool {
	own := t.replyPosition(s, position.Number)
	return position.Number <= s.Replies.Count && (own == position || own.Hash == message.Hash{} || sameID(own.Hash, position.Hash) && t.knowsStamp(s, position.Hash))
}

// hasReply reports whether the stream has had the reply of an ItemReply or an ItemDownload.
func (t *txn) hasReply(s *stream, item message.Item) bool {
	return message.ReplyItem(item.Kind, t.replyPosition(s, item.Number)) == item
}

// isIndexed reports whether a reply can be looked for under another number than its own.
func (r replyRecord) isIndexed() bool { return r.File && r.Key != [16]byte{} }

// fileReplyKey hides the ID, which a source's state also holds.
func (n *names) fileReplyKey(stream message.StreamID, id message.Hash) key {
	return in(tableFileReply).id(n.digest(tableFileReply, stream, id))
}

// heldReply returns the reply that a source knows by a position, and the number that it has now, or 0 if it is not held.
func (t *txn) heldReply(s *stream, known message.Position) (replyRecord, uint64) {
	if record, held := t.reply(s, known.Number); held && sameID(record.Tag, known.Hash) {
		return record, known.Number
	}
	moved, _ := load[numberRecord](t, t.names.fileReplyKey(s.id, known.Hash))
	record, _ := t.reply(s, moved.Number)
	return record, moved.Number
}

// numberOf looks for the reply that a source knows by a position among the stream's last, and returns 0 if it is not there.
func (t *txn) numberOf(s *stream, known message.Position) uint64 {
	ids := t.replies(s)
	if ids.knows(known.Number) && sameID(ids.position(known.Number).Hash, known.Hash) {
		return known.Number
	}
	for number := s.Replies.Count; ids.knows(number); number-- {
		if ids.position(number).Hash == known.Hash {
			return number
		}
	}
	return 0
}

package store

import (
	"bytes"
	"encoding/binary"

	"lanternpost/internal/message"
)

// The fifth and sixth releases sent a program without marks a stamp, which is a short mark, in place of the first half of each
// reply's ID. A state that such a program has stored still has the stamp in its last reply's position.

const stampCount, stampSize = 4, 8

// sameID reports whether two IDs are one reply's, with or without a stamp.
func sameID(a, b message.Hash) bool { return bytes.Equal(a[stampSize:], b[stampSize:]) }

// knowsStamp reports whether a stream has the mark in a stamped ID, as far as it can tell.
func (t *txn) knowsStamp(s *stream, id message.Hash) bool {
	age := uint64(uint32(s.Marks.Count) - binary.BigEndian.Uint32(id[:]))
	if age >= s.Marks.Count {
		return false
	}
	mark := message.Mark{Count: s.Marks.Count - age}
	return s.Marks.hasDropped(mark) || bytes.HasPrefix(t.markAt(s, mark.Count), id[stampCount:stampSize])
}

// holdsTaken is holdsReply for such a state's last. Where the store has forgotten an ID of this format, the stamp alone decides.
func (t *txn) holdsTaken(s *stream, last message.Position) bool {
	stamped := last.Number+s.Answers.Untagged > s.Replies.Count && last.Hash != message.Hash{}
	return t.holdsReply(s, last) && (!stamped || t.replyPosition(s, last.Number) == last || t.knowsStamp(s, last.Hash))
}

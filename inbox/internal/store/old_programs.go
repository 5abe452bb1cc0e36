package store

import (
	"bytes"
	"encoding/binary"

	"lanternpost/internal/message"
)

// A program from before there were marks shows only its last reply's position, and a keyed reply has the same one in
// any copy of the store. So such a program is sent a stamp, which is a short mark, in place of the first half of each ID.

const stampCount, stampSize = 4, 8

// Stamp gives replies the positions that such a program is sent under a mark. It needs the series of those that an earlier format holds.
func Stamp(replies []Reply, mark message.Mark) {
	for i := range replies {
		if r := &replies[i]; r.ID != (MessageID{}) && (r.ID == r.refID || r.Withdrawn) {
			binary.BigEndian.PutUint32(r.Hash[:], uint32(mark.Count))
			copy(r.Hash[stampCount:stampSize], mark.Random[:])
		}
	}
}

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

// holdsTaken is holdsReply for such a program's last. Where the store has forgotten an ID of this format, the stamp alone decides.
func (t *txn) holdsTaken(s *stream, last message.Position) bool {
	stamped := last.Number+s.Answers.Untagged > s.Replies.Count && last.Hash != message.Hash{}
	return t.holdsReply(s, last) && (!stamped || t.replyPosition(s, last.Number) == last || t.knowsStamp(s, last.Hash))
}

package store

import (
	"encoding/binary"

	"lanternpost/internal/message"
)

// listID names the replies that one commit made in one lane while the log had one head. It is
// that head, the lane and a salt. Trim finds replies by these lists, which cost far fewer rows
// than an index would. A reply leaves its list when it is dismissed or deleted.
type listID [8 + 1 + 8]byte

func (id listID) key() key { return append(in(tableUntrimmed), id[:]...) }

func (id listID) lane() int { return int(id[8]) }

type listed struct {
	stream message.StreamID
	number uint64
}

type replyList map[listed]bool

func (l *replyList) fields(c *codec) {
	one := func(reply listed) listed {
		c.array(reply.stream[:])
		numbers(c, &reply.number)
		return reply
	}
	if !c.reading {
		for reply := range *l {
			one(reply)
		}
		return
	}
	for *l = (replyList{}); len(c.data) > 0 && !c.damaged; {
		(*l)[one(listed{})] = true
	}
}

// list returns a list that the transaction is going to change.
func (t *txn) list(id listID) replyList {
	if t.lists[id] == nil {
		if t.lists[id], _ = load[replyList](t, id.key()); t.lists[id] == nil {
			t.lists[id] = replyList{}
		}
	}
	return t.lists[id]
}

// enlist lists a reply that was made when the log had the given head.
func (t *txn) enlist(s *stream, number uint64, head Cursor) (id listID) {
	binary.BigEndian.PutUint64(id[:], uint64(head))
	id[8] = byte(laneNumber(s.id, t.lanes))
	copy(id[9:], t.salt[:])
	if t.lists[id] == nil {
		t.lists[id] = replyList{} // the salt is new, so there is nothing to read
	}
	t.lists[id][listed{s.id, number}] = true
	return id
}

func (t *txn) saveLists() {
	for id, list := range t.lists {
		if len(list) == 0 {
			t.delete(id.key())
		} else {
			t.save(id.key(), &list)
		}
	}
}

package store

import (
	"slices"

	"lanternpost/internal/message"
)

// A source passes a deleted reply just as it passes one that it gets. Only the store knows which it was,
// and a restore makes it forget. So the marks recall the replies that were deleted before they were taken.
//
// A restored reply may be sent after all, and a process that is down does not hear of that. So in a shared
// database a reply's row says in which term it was last sent, and that outweighs a mark from an earlier one.

// termDate is a term's start, to about a second.
type termDate uint32

func (t *txn) termDate() termDate { return termDate(t.Term.Start >> 20) }

func withdrawnMark(id message.StreamID, reply message.Position, date termDate) replyMark {
	return replyMark{withdrawn: true, stream: id, number: reply.Number, reply: shortTag(reply.Hash), key: uint32(date)}
}

// inverse says of a withdrawn mark's reply that it has been sent since.
func (r replyMark) inverse() replyMark {
	r.reply, r.key = ^r.reply, 0
	return r
}

// addWithdrawn takes such a mark, or its inverse. Each replaces the other.
func (m *openMarks) addWithdrawn(r replyMark) {
	name := r.name()
	m.put(name, r.reply, func(old mark) bool {
		return old.Digest == name.digest && (old.Value == r.reply || old.Value == ^r.reply)
	})
	if dated := nameOf(markWithdrawnIn, r.stream, r.number); r.key != 0 {
		m.set(dated, max(r.key, m.value(dated)))
	}
	m.raise(markHighestWithdrawn, r.stream, r.number)
}

// withdrawnSince reports whether a withdrawn mark is held, with its date or a later one.
func (m *openMarks) withdrawnSince(r replyMark) bool {
	return slices.Contains(m.values(r.name()), r.reply) && m.value(nameOf(markWithdrawnIn, r.stream, r.number)) >= r.key
}

// withdrawPassed deletes again those that a restore has brought back, and that a hello's source has passed.
// A later one can still reach it. Each hello looks at no more than a trail's length beyond what it keeps.
func (t *txn) withdrawPassed(s *stream, marks message.Marks) {
	passed := min(marks.Taken.Number, max(s.Kept, min(marks.Kept, marks.Taken.Number))+remembered)
	if passed <= s.Kept || s.Received.Bytes == 0 {
		return
	}
	t.numbers.carryOn(t.numbers.read(func(m *openMarks) {
		for number := min(passed, m.number(markHighestWithdrawn, s.id)); number > s.Kept; number-- {
			if len(m.values(nameOf(markWithdrawn, s.id, number))) == 0 {
				continue
			}
			record, held := t.reply(s, number)
			if held && !record.taken(number, s.Kept) && m.withdrawnSince(withdrawnMark(s.id, message.Position{Number: number, Hash: record.Tag}, record.SentIn)) {
				t.withdraw(s, number)
			}
		}
	}))
}

// sending is what has to be recorded before a source is sent some replies.
type sending struct {
	marks []replyMark
	rows  []uint64 // the numbers of replies from earlier terms, which a restore may have brought back
}

func (n sending) isEmpty() bool { return len(n.marks)+len(n.rows) == 0 }

// sendingOf changes nothing.
func (t *txn) sendingOf(s *stream, replies []Reply) (n sending) {
	replies = slices.DeleteFunc(slices.Clone(replies), func(r Reply) bool {
		return r.Number <= s.Kept || r.Taken || r.Hash == message.Hash{}
	})
	if len(replies) == 0 {
		return n
	}
	for _, reply := range replies {
		record, held := t.reply(s, reply.Number)
		if held && t.snapshot.shared && reply.Time.UnixMicro() < int64(t.Term.Start) && record.SentIn < t.termDate() {
			n.rows = append(n.rows, reply.Number)
		}
	}
	t.numbers.carryOn(t.numbers.read(func(m *openMarks) {
		highest := m.number(markHighestWithdrawn, s.id)
		for _, reply := range replies {
			if r := withdrawnMark(s.id, reply.Position, t.termDate()); reply.Withdrawn && !m.withdrawnSince(r) {
				n.marks = append(n.marks, r)
			} else if !reply.Withdrawn && r.number <= highest && slices.Contains(m.values(r.name()), r.reply) {
				n.marks = append(n.marks, r.inverse())
			}
		}
	}))
	return n
}

func (t *txn) noteSending(s *stream, n sending) {
	t.told = append(t.told, n.marks...)
	for _, number := range n.rows {
		record, _ := t.reply(s, number)
		record.SentIn = t.termDate()
		t.save(replyKey(s.alias, number), &record)
	}
}

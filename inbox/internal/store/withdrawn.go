package store

import (
	"encoding/binary"
	"slices"

	"lanternpost/internal/message"
)

// A source passes a deleted reply just as it passes one that it gets. Only the store knows which it was,
// and a restore makes it forget. So the marks recall the replies that were deleted before they were taken.

func withdrawnMark(id message.StreamID, number uint64, tag message.Hash) replyMark {
	return replyMark{withdrawn: true, stream: id, number: number, reply: binary.BigEndian.Uint32(tag[12:])}
}

func (m *openMarks) addWithdrawn(r replyMark) {
	m.add(r.name(), r.reply)
	m.raise(markHighestWithdrawn, r.stream, r.number)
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
			withdrawn := m.values(nameOf(markWithdrawn, s.id, number))
			if len(withdrawn) == 0 {
				continue
			} else if record, held := t.reply(s, number); held && slices.Contains(withdrawn, withdrawnMark(s.id, number, record.Tag).reply) {
				t.withdraw(s, number)
			}
		}
	}))
}

// noteSent drops the marks of those that a restore has brought back, and that the source is about to be sent after all.
func (f *markFile) noteSent(id message.StreamID, replies []Reply) {
	if len(replies) == 0 {
		return
	}
	var back []replyMark
	f.carryOn(f.read(func(m *openMarks) {
		highest := m.number(markHighestWithdrawn, id)
		for _, reply := range replies {
			if r := withdrawnMark(id, reply.Number, reply.Hash); !reply.Withdrawn && r.number <= highest && slices.Contains(m.values(r.name()), r.reply) {
				back = append(back, r)
			}
		}
	}))
	for _, r := range back {
		f.carryOn(f.write(func(m *openMarks) {
			// A mark with another value is as good as none.
			m.put(r.name(), ^r.reply, func(old mark) bool { return old == mark{r.name().digest, r.reply} })
		}))
	}
}

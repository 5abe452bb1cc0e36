package store

import (
	"context"
	"encoding/binary"
	"slices"

	"lanternpost/internal/message"
)

// A source passes a deleted reply just as it passes one that it gets. Only the store knows which it was,
// and a restore makes it forget. So the marks recall the replies that were deleted before they were taken.

func withdrawnMark(id message.StreamID, number uint64, tag message.Hash) replyMark {
	return replyMark{withdrawn: true, stream: id, number: number, reply: binary.BigEndian.Uint32(tag[12:])}
}

// addWithdrawn takes such a mark, or its inverse, which says that the reply has been sent since. Each replaces the other.
func (m *openMarks) addWithdrawn(r replyMark) {
	name := r.name()
	m.put(name, r.reply, func(old mark) bool {
		return old.Digest == name.digest && (old.Value == r.reply || old.Value == ^r.reply)
	})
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

// noteSent tells every process of a marked reply that a restore has brought back, and that its source is about to be
// sent after all. It does so again if the source is later to be told that the reply is deleted.
func (s *shard) noteSent(ctx context.Context, id message.StreamID, replies []Reply) error {
	var changed []replyMark
	s.log.numbers.carryOn(s.log.numbers.read(func(m *openMarks) {
		highest := m.number(markHighestWithdrawn, id)
		for _, reply := range replies {
			r := withdrawnMark(id, reply.Number, reply.Hash)
			if !reply.Withdrawn {
				r.reply = ^r.reply
			}
			if r.number <= highest && slices.Contains(m.values(r.name()), ^r.reply) {
				changed = append(changed, r)
			}
		}
	}))
	if len(changed) == 0 {
		return nil
	}
	return s.update(ctx, id, operation{}, func(t *txn, _ *stream) error {
		t.told = append(t.told, changed...)
		return nil
	})
}

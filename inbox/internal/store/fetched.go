package store

import (
	"slices"

	"lanternpost/internal/message"
)

// recallFetched records the downloads that a hello recalls, and that a restore has made the store forget. A hello names
// only the last unless it is asked, so this returns ErrRecall if that is one of them.
func (t *txn) recallFetched(s *stream, recall message.Recall) message.Code {
	for _, file := range recall.Fetched {
		record, _ := t.reply(s, file.Last)
		if !record.File || record.taken(file.Last, s.Kept) || message.SeriesUpTo(message.Position{Number: file.Last, Hash: record.Tag}) != file {
			continue
		} else if !recall.Whole {
			return message.ErrRecall
		}
		t.setFetched(s, file.Last, record, message.DownloadLength(record.Size))
	}
	return 0
}

// fetchedMark goes by a reply's tag, since a file that is posted again under its key is downloaded again.
func fetchedMark(id message.StreamID, number uint64, reply replyRecord) replyMark {
	return replyMark{fetched: true, stream: id, number: number, reply: shortTag(reply.Tag)}
}

func (m *openMarks) addFetched(r replyMark) {
	m.add(r.name(), r.reply)
	m.setNumber(markHighestFetched, r.stream, max(r.number, m.number(markHighestFetched, r.stream)))
}

// restoreFetched records the downloads that the marks recall, and that a restore has made the store forget.
// It looks at no more of the stream's unfetched files than a trail has items, the newest first.
func (t *txn) restoreFetched(s *stream) {
	if s.Received.Bytes == 0 {
		return
	}
	t.numbers.carryOn(t.numbers.read(func(m *openMarks) {
		highest, left := m.number(markHighestFetched, s.id), remembered
		if highest == 0 {
			return
		}
		for _, run := range slices.Backward(slices.Clone(t.arrivals(s).Lacked)) {
			for number := min(run[1], highest); number >= max(run[0], 1) && left > 0; number, left = number-1, left-1 {
				fetched := m.values(nameOf(markFetched, s.id, number))
				if len(fetched) == 0 {
					continue
				} else if record, _ := t.reply(s, number); record.File && !record.taken(number, s.Kept) && slices.Contains(fetched, fetchedMark(s.id, number, record).reply) {
					t.setFetched(s, number, record, message.DownloadLength(record.Size))
				}
			}
		}
	}))
}

// setFetched records that the source has stored more chunks of a file.
func (t *txn) setFetched(s *stream, number uint64, record replyRecord, chunks uint64) {
	record.Fetched = chunks
	t.save(replyKey(s.alias, number), &record)
	if chunks < message.DownloadLength(record.Size) {
		return
	}
	t.changeArrivals(s, func(a *arrivals) { a.fetched(number) })
	t.announce(noticeFetched, s, number)
	t.told = append(t.told, fetchedMark(s.id, number, record))
	if number <= s.Dismissed {
		t.withdraw(s, number)
	}
}

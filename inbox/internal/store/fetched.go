package store

import "lanternpost/internal/message"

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

// setFetched records that the source has stored more chunks of a file.
func (t *txn) setFetched(s *stream, number uint64, record replyRecord, chunks uint64) {
	record.Fetched = chunks
	t.save(replyKey(s.alias, number), &record)
	if chunks < message.DownloadLength(record.Size) {
		return
	}
	t.changeArrivals(s, func(a *arrivals) { a.fetched(number) })
	t.announce(noticeFetched, s, number)
	if number <= s.Dismissed {
		t.withdraw(s, number)
	}
}

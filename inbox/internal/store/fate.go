package store

import "lanternpost/internal/base/kv"

// Fate is what has become of a reply.
type Fate string

// The fates of a reply.
const (
	// FateWaiting is that of a reply which the source's application has yet to confirm.
	FateWaiting Fate = "waiting"
	// FateTaken means that the application has confirmed that it has stored the reply, or all of its file.
	FateTaken Fate = "taken"
	// FateWithdrawn means that the reply was deleted before that.
	FateWithdrawn Fate = "withdrawn"
	// FateUnknown is that of a reply from before format 4 which is deleted, or is a file that is not known to
	// have been fetched. Those formats kept no trace of a deletion's cause, and missed downloads.
	FateUnknown Fate = "unknown"
)

// Fate returns what has become of the reply.
func (r Reply) Fate() Fate {
	switch {
	case r.Unsure:
		return FateUnknown
	case r.Taken:
		return FateTaken
	case r.Withdrawn:
		return FateWithdrawn
	}
	return FateWaiting
}

// repliesReceived returns how many of a stream's replies have FateTaken.
func (t *txn) repliesReceived(s *stream) uint64 {
	rows := t.allArrivals(s)
	takenTo := func(last uint64) uint64 {
		kept := min(s.Kept, last)
		count := kept
		for _, row := range rows {
			count += row.Fetched.countTo(last) - row.Fetched.countTo(kept) - row.Lacked.countTo(kept)
		}
		return count
	}
	return takenTo(s.Replies.Count) - takenTo(s.Inherited) + t.heldAndTaken(s, s.Inherited)
}

// heldAndTaken counts such replies up to a number. Damage ends the count, and must not stop a list of all streams.
func (t *txn) heldAndTaken(s *stream, last uint64) (count uint64) {
	for from := uint64(1); from <= last && s.Received.Bytes > 0; {
		rows, err := t.snapshot.from.Scan(t.snapshot.ctx, replyKey(s.alias, from), replyKey(s.alias, last+1), deleteStep)
		if t.note(kv.UnlessLasting(err)); len(rows) == 0 {
			break
		}
		for _, row := range rows {
			from = lastNumber(row.Key) + 1
			if record, err := decode[replyRecord](row.Value); err == nil && record.taken(from-1, s.Kept) {
				count++
			}
		}
	}
	return count
}

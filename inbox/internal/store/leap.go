package store

// A caller may know places from any other copy of the store. So a shard that has gone back goes on from afterOldCursors
// plus the time in microseconds, which no copy's count has reached.

// maxLeap leaves 2^44 places under a clock that is far ahead.
const maxLeap = int64(afterOldCursors) - 1<<44

// oldLeapKey is left by an earlier release's restore, until the next start.
func oldLeapKey() key { return in(tableAgeing).byte('c') }

func (t *txn) leap() {
	t.Head = max(t.Head, afterOldCursors+Place(max(0, min(t.now.UnixMicro(), maxLeap))))
}

package store

import (
	"context"

	"lanternpost/internal/base/kv"
)

// A service may skip to a place from any other copy of the store. So a restored shard goes on from afterOldCursors plus
// the time in microseconds, which no copy's count has reached. Replicas are restored to equal bytes, so their first leader reads the clock.

// maxLeap leaves 2^44 places under a clock that is far ahead.
const maxLeap = int64(afterOldCursors) - 1<<44

// copyKey is there until a restored or imported shard has leapt.
func copyKey() key { return in(tableAgeing).byte('c') }

// AskForLeap makes a shard that has been restored give no place that a later copy of it gave.
func AskForLeap(ctx context.Context, restored kv.DB) error {
	return BackupPage{Writes: []kv.Pair{{Key: copyKey(), Value: []byte("restored")}}}.Apply(ctx, restored)
}

func (t *txn) leapIfRestored() {
	asked, err := t.snapshot.get(copyKey())
	if t.note(unlessDamage(err)); asked != nil { // the rest of a damaged store must still serve
		t.Head = max(t.Head, afterOldCursors+Place(max(0, min(t.now.UnixMicro(), maxLeap))))
		t.delete(copyKey())
	}
}

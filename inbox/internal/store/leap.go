package store

import (
	"context"
	"errors"

	"lanternpost/internal/base/kv"
)

// A service may skip to a place from any other copy of the store. So a restored shard goes on from afterOldCursors plus
// the time in microseconds, which no copy's count has reached. Replicas are restored to equal bytes, so their first leader reads the clock.

// maxLeap leaves 2^44 places under a clock that is far ahead.
const maxLeap = int64(afterOldCursors) - 1<<44

// copyKey has the kv.Tx.Copy that last gave places, unless that is empty.
func copyKey() key { return in(tableAgeing).byte('c') }

// AskForLeap makes a shard that has been restored give no place that a later copy of it gave.
func AskForLeap(ctx context.Context, restored kv.DB) error {
	return BackupPage{Writes: []kv.Pair{{Key: copyKey(), Value: []byte("restored")}}}.Apply(ctx, restored)
}

// leapIfRestored needs every lane's turn.
func (t *txn) leapIfRestored(present string) {
	last, err := t.snapshot.get(copyKey())
	if errors.Is(err, kv.ErrDamaged) { // the rest must still serve
		return
	} else if t.note(err); string(last) == present {
		return
	}
	if last != nil {
		t.Head = max(t.Head, afterOldCursors+Place(max(0, min(t.now.UnixMicro(), maxLeap))))
	}
	if present == "" {
		t.delete(copyKey())
	} else {
		t.put(copyKey(), []byte(present))
	}
}

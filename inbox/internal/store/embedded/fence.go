package embedded

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

const (
	maxFences = 256
	// noKeyBytes is longer than any key.
	noKeyBytes = 256
)

// fences are the ends of the damaged tables that this process has met. A table that overlaps one of
// those can never be merged down, and holds up all that overlaps it in turn. So no new table crosses a fence.
type fences struct {
	mu    sync.Mutex
	keys  [][]byte    // in order
	added atomic.Bool // since prepareFenced
}

func (f *fences) surround(first, last []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range [][]byte{bytes.Clone(first), append(bytes.Clone(last), 0)} {
		if at, found := slices.BinarySearchFunc(f.keys, key, bytes.Compare); !found && len(f.keys) < maxFences {
			f.keys = slices.Insert(f.keys, at, key)
			f.added.Store(true)
		}
	}
}

// after returns the first fence after a key, or nil.
func (f *fences) after(key []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	if at := slices.IndexFunc(f.keys, func(fence []byte) bool { return bytes.Compare(fence, key) > 0 }); at >= 0 {
		return f.keys[at]
	}
	return nil
}

// spanFrom says where a table must end. With each of the store's tables in files of its own, the log, which is
// written in order, moves down the levels without being rewritten. But a machine has many replicas, and one that
// is small is cheaper to rewrite whole than to keep in a dozen files. Only the rows that it needs to start stay apart.
func (d *database) spanFrom(start []byte) (pebble.SpanPolicy, []byte, error) {
	end := []byte{start[0] + 1}
	if d.disk.unsynced && start[0] != ownerTable && d.disk.usage.tables.Load() < tableBytes && d.fences.after(nil) == nil {
		end = nil
	} else if fence := d.fences.after(start); fence != nil && fence[0] == start[0] {
		end = fence
	}
	return pebble.SpanPolicy{}, end, nil
}

// nudges returns a deletion within each older table that crosses a fence, of a key that cannot exist.
// Pebble rewrites a table only to merge it, and otherwise moves it whole.
func (f *fences) nudges(levels [][]pebble.SSTableInfo) (deletions []kv.Pair) {
	for _, table := range slices.Concat(levels[:len(levels)-1]...) {
		if fence := f.after(table.Smallest.UserKey); fence != nil && bytes.Compare(fence, table.Largest.UserKey) <= 0 {
			deletions = append(deletions, kv.Pair{Key: slices.Concat(table.Smallest.UserKey, make([]byte, noKeyBytes))})
		}
	}
	return deletions
}

// makeLevelAboveDamage applies from the next opening. A small database has no level between the first and the
// last, so if the last has damage, newer rows would have nowhere to meet their deletions.
func (d *database) makeLevelAboveDamage() {
	if d.db == nil || d.fences.after(nil) == nil {
		return
	}
	levels := d.db.Metrics().Levels
	d.options.LBaseMaxBytes = max(1, min(levels[len(levels)-1].TablesSize/2, 64<<20)) // which is Pebble's default
}

// prepareFenced follows a reclaiming that met damage, and reports whether another would get further.
func (d *database) prepareFenced() bool {
	var deletions []kv.Pair
	err := d.use(func(db *pebble.DB) error {
		levels, err := db.SSTables()
		if err != nil {
			return err
		} else if deletions = d.fences.nudges(levels); deletions == nil {
			return nil
		}
		return d.commit(db, deletions, pebble.Sync)
	})
	return d.fences.added.Swap(false) || err == nil && deletions != nil
}

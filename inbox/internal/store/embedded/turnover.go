package embedded

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/inbox/internal/pause"
)

// Commits wait for about 17 syncs while Pebble is opened anew. But it begins another manifest by itself, once that has
// manifestBytes and lists more changes than there are tables. A busy store gets there in a few flushes.
const (
	manifestBytes = 1 << 10
	// mostFlushes each add about a dozen tables.
	mostFlushes = 4
	// Pebble removes old files aside, and gets removalPauses of removalPause for that.
	removalPause  = 5 * time.Millisecond
	removalPauses = 200
)

// turnOver reports whether it has got rid of all the present manifests and logs, and of every table that is no longer in use.
// It goes on only while there are further commits than some.
func (d *database) turnOver(ctx context.Context, commits uint64) bool {
	old, err := d.disk.List(d.disk.dir)
	newest := uint64(0)
	for _, name := range old {
		if isManifest(name) {
			newest = max(newest, fileNumber(name))
		}
	}
	for flushes := 0; err == nil && flushes < mostFlushes && d.commitHeld() == nil && d.commits.Load() > commits; flushes++ {
		commits = d.commits.Load()
		err = d.use(func(db *pebble.DB) error { return d.flush(ctx, db) })
		if current, _ := d.disk.witness.manifest(); err == nil && fileNumber(current) > newest {
			return d.removeOldManifests() == nil && d.awaitRemoval(ctx, old)
		}
	}
	return false
}

func (d *database) awaitRemoval(ctx context.Context, old []string) bool {
	for range removalPauses {
		var levels [][]pebble.SSTableInfo
		unlisted := d.use(func(db *pebble.DB) (err error) {
			levels, err = db.SSTables()
			return err
		})
		names, err := d.disk.List(d.disk.dir)
		if err != nil || unlisted != nil {
			return false
		}
		left := map[string]bool{}
		for _, name := range names {
			left[name] = isLog(name) || isManifest(name) || isTable(name)
		}
		for _, table := range slices.Concat(levels...) {
			delete(left, table.FileNum.String()+".sst")
		}
		if !slices.ContainsFunc(old, func(name string) bool { return left[name] }) {
			return true
		} else if !pause.For(ctx, removalPause) {
			break
		}
	}
	return false
}

package embedded

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

// deepReclaims is the least time between reclaimings once a jam is maxSublevels deep. Each adds a table to it.
const deepReclaims = time.Hour

// jam is a damaged table in level 0. Pebble steers round damage only in the other levels. Here it
// repeats the compaction for ever, ahead of Reclaim's, and holds all commits once enough tables
// have piled up. So from then on this process opens it with no compactions of its own, and no limit.
type jam struct {
	met      context.Context // done once there is one
	meet     context.CancelFunc
	avoiding sync.Mutex
	avoided  atomic.Bool               // the database has been opened so
	deepAt   atomic.Pointer[time.Time] // the last reclaiming of a deep one
}

func (d *database) watchForJam() {
	d.jam.met, d.jam.meet = context.WithCancel(context.Background())
	context.AfterFunc(d.jam.met, func() { _ = d.avoidJam() }) // Reclaim tries again, and reports
}

func (j *jam) notice(info pebble.CompactionInfo) {
	below := func(input pebble.LevelInfo) bool { return input.Level > 0 && len(input.Tables) > 0 }
	if isDamage(info.Err) && !slices.ContainsFunc(info.Input, below) {
		j.meet()
	}
}

func (d *database) avoidJam() error {
	d.jam.avoiding.Lock()
	defer d.jam.avoiding.Unlock()
	if d.jam.avoided.Load() {
		return nil
	}
	return d.reopen()
}

// prepareJammed fails if Reclaim cannot go ahead now.
func (d *database) prepareJammed() error {
	if err := d.avoidJam(); err != nil {
		return err
	}
	return d.use(func(db *pebble.DB) error {
		if sublevels(db) < maxSublevels {
			return nil
		} else if last := d.jam.deepAt.Load(); last != nil && time.Since(*last) < deepReclaims {
			return fmt.Errorf("%w: its files are rewritten only once an hour", kv.ErrDamaged)
		}
		d.jam.deepAt.Store(new(time.Now()))
		return nil
	})
}

func sublevels(db *pebble.DB) int { return int(db.Metrics().Levels[0].Sublevels) }

// openPebble leaves room in level 0, since a commit that Pebble holds would keep a jam from being avoided.
func (d *database) openPebble() (*pebble.DB, error) {
	if err := dropDamagedOptions(d.disk.FS, d.disk.dir, d.options); err != nil {
		return nil, err
	}
	options, jammed := d.options.Clone(), d.jam.met.Err() != nil
	if jammed {
		options.DisableAutomaticCompactions, options.L0StopWritesThreshold = true, math.MaxInt32
	}
	for {
		db, err := pebble.Open(d.disk.dir, options)
		if err != nil {
			return nil, refusedByPebble(d.disk.dir, err)
		}
		depth := sublevels(db)
		if depth < options.L0StopWritesThreshold-maxSublevels/4 {
			d.jam.avoided.Store(jammed)
			return db, nil
		} else if err := db.Close(); err != nil {
			return nil, err
		}
		options.L0StopWritesThreshold = depth + maxSublevels/2
	}
}

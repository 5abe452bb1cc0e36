package embedded

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

const (
	// deepReclaims is the least time between reclaimings once a jam is maxSublevels deep. Each adds a table to it.
	deepReclaims = time.Hour
	// A read that the disk has refused is tried again after these times, and those between.
	firstProbe, lastProbe = 100 * time.Millisecond, time.Minute
)

// jam is a damaged table in level 0. Pebble steers round damage only in the other levels. Here it
// repeats the compaction for ever, ahead of Reclaim's, and holds all commits once enough tables
// have piled up. So while there is one, it is opened with no compactions of its own, and no limit.
type jam struct {
	watch    atomic.Pointer[jamWatch]
	closed   chan struct{} // with the database
	avoiding sync.Mutex
	avoided  atomic.Bool               // the database has been opened so
	deepAt   atomic.Pointer[time.Time] // the last reclaiming of a deep one
}

type jamWatch struct {
	met  context.Context
	meet context.CancelCauseFunc
}

// met is done while there is a jam.
func (j *jam) met() context.Context { return j.watch.Load().met }

func (d *database) watchForJam() {
	met, meet := context.WithCancelCause(context.Background())
	d.jam.watch.Store(&jamWatch{met, meet})
	context.AfterFunc(met, func() {
		_ = d.avoidJam() // Reclaim tries again, and reports
		if read, refused := errors.AsType[*refusedRead](context.Cause(met)); refused {
			d.liftJamAfter(read)
		}
	})
}

// liftJamAfter lets Pebble compact again once the read that made the jam succeeds.
func (d *database) liftJamAfter(read *refusedRead) {
	lift := sync.OnceFunc(d.watchForJam)
	for wait, lifted := firstProbe, false; !lifted; wait = min(2*wait, lastProbe) {
		select {
		case <-d.jam.closed:
			return
		case <-time.After(wait):
		}
		if read.hasPassed(d.disk.FS) {
			d.reclaiming.Lock() // or every call would wait behind this for a reclaiming's end
			lift()
			lifted = d.reopen() == nil
			d.reclaiming.Unlock()
		}
	}
}

func (j *jam) notice(info pebble.CompactionInfo) {
	below := func(input pebble.LevelInfo) bool { return input.Level > 0 && len(input.Tables) > 0 }
	if isDamage(info.Err) && !slices.ContainsFunc(info.Input, below) {
		j.watch.Load().meet(info.Err)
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
	options, jammed := d.options.Clone(), d.jam.met().Err() != nil
	if jammed {
		options.DisableAutomaticCompactions, options.L0StopWritesThreshold = true, math.MaxInt32
	}
	d.jam.avoided.Store(false) // a new jam may be met before this returns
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

package embedded

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

// reclaimStep is about how much one manual compaction covers. Pebble frees a
// compaction's input only at its end, so one over all keys would need the disk half empty.
const reclaimStep = 32 << 20

// stuckError is the kv.ErrDamaged of a rewriting that nothing else has hindered.
type stuckError struct{ error }

func (e stuckError) Unwrap() error { return e.error }

// Reclaim begins with the pieces, since moving them leaves old rows.
func (d *database) Reclaim(ctx context.Context) error {
	if d.disk.stalls.now() {
		return errNoSpace
	}
	return d.unlessStalled(func() error {
		d.reclaiming.Lock()
		defer d.reclaiming.Unlock()
		pieces, rows := d.erasePieces(ctx), d.eraseRows(ctx)
		if stuck, only := rows.(stuckError); only { //nolint:errorlint // one that is joined to another is not the only failure
			if pieces = errors.Join(pieces, d.blankStuckTables(ctx)); pieces == nil {
				return fmt.Errorf("%w; %w", stuck, kv.ErrErasedAnyway)
			}
		}
		return errors.Join(pieces, rows)
	})
}

// eraseRows rewrites the tables, and then the manifest. That lists the time, the size and the first
// and last key of every table that there has been since it was begun, and the only sure way to make
// Pebble begin another is to open the database anew.
func (d *database) eraseRows(ctx context.Context) error {
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	if d.jam.met().Err() == nil {
		defer context.AfterFunc(d.jam.met(), cancel)()
		err := d.reclaim(attempt)
		if errors.Is(err, kv.ErrDamaged) && d.jam.met().Err() == nil && d.prepareFenced() {
			err = d.reclaim(attempt)
		}
		if d.jam.met().Err() == nil {
			return err
		}
	}
	if err := d.prepareJammed(); err != nil {
		return err
	}
	return d.reclaim(ctx)
}

func (d *database) reclaim(ctx context.Context) error {
	commits := d.commits.Load()
	failure := d.use(func(db *pebble.DB) error { return d.compact(ctx, db) })
	if undamaged := d.fences.after(nil) == nil; failure == nil && undamaged && d.turnOver(ctx, commits) {
		return d.syncRemovals()
	}
	// Commits wait while it is closed, so little should be left to recover from the log.
	if err := d.use(func(db *pebble.DB) error { return d.flush(ctx, db) }); err != nil || ctx.Err() != nil {
		return errors.Join(failure, cmp.Or(err, ctx.Err()))
	} else if err := cmp.Or(d.reopen(), d.syncRemovals()); err != nil {
		return errors.Join(failure, err)
	}
	return failure
}

// syncRemovals keeps a power cut from bringing back the files that have been removed. A quiet store may not sync its folder for long.
func (d *database) syncRemovals() error { return syncAndClose(d.disk.OpenDir(d.disk.dir)) }

// removeOldManifests deletes the manifests before the newest, of which Pebble would keep one.
func (d *database) removeOldManifests() error {
	current, err := pebble.Peek(d.disk.dir, d.disk)
	if err != nil {
		return err
	} else if err := syncAndClose(d.disk.OpenDir(d.disk.dir)); err != nil { // Pebble may only just have marked it as the newest
		return err
	}
	names, err := d.disk.List(d.disk.dir)
	newest := d.disk.PathBase(current.ManifestFilename)
	for _, name := range names {
		if isManifest(name) && fileNumber(name) < fileNumber(newest) { // a later one may be in the making
			if failure := d.disk.Remove(d.disk.PathJoin(d.disk.dir, name)); !errors.Is(failure, fs.ErrNotExist) {
				err = cmp.Or(err, failure)
			}
		}
	}
	return err
}

// compact brings every table down to the last level, where a deletion meets what it
// deleted. It carries on past a step that fails, and takes one that met damage again, a table at a time.
func (d *database) compact(ctx context.Context, db *pebble.DB) error {
	if err := d.flush(ctx, db); err != nil {
		return err
	}
	var failure, damage error
	for from, damagedTo := []byte{0}, []byte(nil); ctx.Err() == nil; {
		levels, err := db.SSTables()
		step := uint64(reclaimStep)
		if bytes.Compare(from, damagedTo) < 0 {
			step = 1
		}
		first, last := nextStep(levels, from, step)
		if failure = cmp.Or(failure, err); first == nil && failure == nil && damage != nil {
			return stuckError{damage}
		} else if first == nil {
			return errors.Join(damage, failure)
		}
		end := append(bytes.Clone(last), 0)
		if err := d.rewrites.run(ctx, db, first, end); isDamage(err) && step > 1 {
			damagedTo = end
			continue
		} else if isDamage(err) {
			damage = fmt.Errorf("%w: %w", kv.ErrDamaged, firstLine(err))
		} else if err != nil {
			failure = fmt.Errorf("rewriting the store's files: %w", err)
		}
		from = end
	}
	return ctx.Err()
}

func (d *database) flush(ctx context.Context, db *pebble.DB) error {
	if err := d.disk.needFlush(); err != nil {
		return err
	}
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// nextStep returns the next keys, at or after from, that have tables above the last level.
func nextStep(levels [][]pebble.SSTableInfo, from []byte, step uint64) (first, last []byte) {
	var tables []*pebble.SSTableInfo
	for i, level := range levels {
		for j := range level {
			table := &level[j]
			if bytes.Compare(table.Largest.UserKey, from) < 0 {
				continue
			}
			tables = append(tables, table)
			if i < len(levels)-1 && (first == nil || bytes.Compare(table.Smallest.UserKey, first) < 0) {
				first = table.Smallest.UserKey
			}
		}
	}
	if first == nil {
		return nil, nil
	}
	if bytes.Compare(first, from) < 0 {
		first = from
	}
	slices.SortFunc(tables, func(a, b *pebble.SSTableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	size := uint64(0)
	for _, table := range tables {
		if size < step && bytes.Compare(table.Largest.UserKey, first) >= 0 {
			size, last = size+table.Size, table.Largest.UserKey
		}
	}
	return first, last
}

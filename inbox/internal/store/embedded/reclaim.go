package embedded

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// reclaimStep is about how much one manual compaction covers. Pebble frees a
// compaction's input only at its end, so one over all keys would need the disk half empty.
const reclaimStep = 32 << 20

// Reclaim brings every table down to the last level, where a deletion meets what it
// deleted. It carries on past a step that fails.
func (d *database) Reclaim(ctx context.Context) error {
	if err := d.flush(ctx); err != nil {
		return err
	}
	var failure error
	for from := []byte{0}; ctx.Err() == nil; {
		levels, err := d.db.SSTables()
		first, last := nextStep(levels, from)
		if first == nil {
			return cmp.Or(failure, err)
		}
		from = append(bytes.Clone(last), 0)
		if err := d.db.Compact(ctx, first, from, false); err != nil {
			failure = fmt.Errorf("rewriting the store's files: %w", err)
		}
	}
	return ctx.Err()
}

func (d *database) flush(ctx context.Context) error {
	if err := d.disk.needFlush(); err != nil {
		return err
	}
	flushed, err := d.db.AsyncFlush()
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
func nextStep(levels [][]pebble.SSTableInfo, from []byte) (first, last []byte) {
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
		if size < reclaimStep && bytes.Compare(table.Largest.UserKey, first) >= 0 {
			size, last = size+table.Size, table.Largest.UserKey
		}
	}
	return first, last
}

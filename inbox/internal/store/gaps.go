package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"lanternpost/internal/base/kv"
)

// A backup of a damaged table lacks some rows, and cannot know which. To call them absent would let a stream's marks vouch
// for messages that are gone. So the header lists the ranges of keys, and the restored store answers there with damage.

var errGap = errors.New("rows were damaged before the store was backed up")

// gap is the keys in [from, to).
type gap struct{ from, to key }

// gaps are in order, and none touches another.
type gaps []gap

func (all *gaps) fields(c *codec) {
	many(c, (*[]gap)(all), func(g *gap, c *codec) {
		c.bytes(&g.from)
		c.bytes(&g.to)
	})
}

func (h *header) gaps() (gaps, error) {
	if h.Gaps == "" {
		return nil, nil
	}
	return decode[gaps]([]byte(h.Gaps))
}

func joinGaps(some []gap) (joined gaps) {
	for _, g := range slices.SortedFunc(slices.Values(some), func(a, b gap) int { return bytes.Compare(a.from, b.from) }) {
		if last := len(joined) - 1; last >= 0 && bytes.Compare(g.from, joined[last].to) <= 0 {
			joined[last].to = lastOf(joined[last].to, g.to)
		} else {
			joined = append(joined, g)
		}
	}
	return joined
}

// firstIn returns the first gap in a range, cut to that.
func (all gaps) firstIn(from, to key) (_ gap, found bool) {
	i, _ := slices.BinarySearchFunc(all, after(from), func(g gap, k key) int { return bytes.Compare(g.to, k) })
	if i == len(all) {
		return gap{}, false
	}
	cut := gap{lastOf(from, all[i].from), firstOf(to, all[i].to)}
	return cut, bytes.Compare(cut.from, cut.to) < 0
}

func firstOf(keys ...key) key { return slices.MinFunc(keys, bytes.Compare) }
func lastOf(keys ...key) key  { return slices.MaxFunc(keys, bytes.Compare) }

// gappedDB knows only those rows in its gaps that have been written since the restore.
type gappedDB struct {
	kv.DB
	gaps gaps
}

// withGaps returns a database that has none as it is.
func withGaps(ctx context.Context, db kv.DB) (kv.DB, error) {
	values, err := db.Get(ctx, in(tableHeader))
	if err != nil {
		return nil, err
	}
	stored, _ := decode[header](values[0]) // the first commit deals with another format
	all, err := stored.gaps()
	if all == nil {
		return db, err
	}
	return gappedDB{db, all}, nil
}

func withoutGaps(db kv.DB) kv.DB {
	if gapped, ok := db.(gappedDB); ok {
		return gapped.DB
	}
	return db
}

func (d gappedDB) Get(ctx context.Context, keys ...key) ([][]byte, error) {
	return gappedReader{d.DB, d.gaps}.Get(ctx, keys...)
}

func (d gappedDB) Scan(ctx context.Context, from, to key, limit int) ([]kv.Pair, error) {
	return gappedReader{d.DB, d.gaps}.Scan(ctx, from, to, limit)
}

func (d gappedDB) Update(ctx context.Context, change func(kv.Tx) (kv.Changes, error)) error {
	return d.DB.Update(ctx, func(tx kv.Tx) (kv.Changes, error) {
		tx.Reader = gappedReader{tx.Reader, d.gaps}
		return change(tx)
	})
}

type gappedReader struct {
	from kv.Reader
	gaps gaps
}

func (r gappedReader) Get(ctx context.Context, keys ...key) ([][]byte, error) {
	values, err := r.from.Get(ctx, keys...)
	for i := 0; i < len(keys) && err == nil; i++ {
		if _, inGap := r.gaps.firstIn(keys[i], after(keys[i])); inGap && values[i] == nil {
			return nil, fmt.Errorf("%w: %w", kv.ErrDamaged, errGap)
		}
	}
	return values, err
}

func (r gappedReader) Scan(ctx context.Context, from, to key, limit int) ([]kv.Pair, error) {
	first, found := r.gaps.firstIn(from, to)
	if !found {
		return r.from.Scan(ctx, from, to, limit)
	}
	rows, err := r.from.Scan(ctx, from, after(first.from), limit)
	if err != nil || len(rows) > 0 && stoppedShort(rows, limit) {
		return rows, err
	}
	return nil, &kv.DamageError{Cause: errGap, Before: rows, Resume: func() (key, error) {
		later, err := r.from.Scan(ctx, after(first.from), first.to, 1)
		if len(later) > 0 {
			return later[0].Key, nil
		}
		return first.to, unlessDamage(err)
	}}
}

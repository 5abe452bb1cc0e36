package embedded

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/internal/base/kv"
)

// An orphan is the owner of a piece that was deleted while its pointer could not be read. It holds the slots, and so the content.

// freeOrphans searches after such a deletion, and once in each process, since an earlier one may have left some.
func (d *database) freeOrphans(ctx context.Context, db *pebble.DB) error {
	p := &d.disk.pieces
	if p.noOrphans.Swap(true) {
		return nil
	}
	var orphans []pieceRow
	var unread error
	failure := eachOwner(db, ownerKey(0), []byte{ownerTable + 1}, func(owner pieceRow) bool {
		if orphan, err := isOrphan(db, owner); orphan {
			owner.rest = bytes.Clone(owner.rest)
			orphans = append(orphans, owner)
		} else {
			unread = cmp.Or(unread, kv.UnlessLasting(err))
		}
		return ctx.Err() == nil
	})
	failure = cmp.Or(ctx.Err(), kv.UnlessLasting(failure), unread)
	for some := range slices.Chunk(orphans, packStep) {
		failure = cmp.Or(failure, d.commitPlacement(db, pebble.Sync, func(plan *placement) error { return plan.free(db, some) }))
	}
	if failure != nil {
		p.noOrphans.Store(false)
	}
	return failure
}

// free looks at each again, since a piece may have been deleted, and its slots taken, during the search.
func (plan *placement) free(db *pebble.DB, suspects []pieceRow) error {
	for _, owner := range suspects {
		row, err := getRow(db, owner.ownerKey())
		if err != nil {
			return err
		} else if orphan, err := isOrphan(db, owner); err != nil {
			return err
		} else if orphan && bytes.Equal(row, owner.encode()) {
			plan.disown(owner, owner.slots)
		}
	}
	return nil
}

func isOrphan(db *pebble.DB, owner pieceRow) (bool, error) {
	pointer, err := pointerOf(db, owner.rest)
	return err == nil && !slices.Equal(pointer.slots, owner.slots), err
}

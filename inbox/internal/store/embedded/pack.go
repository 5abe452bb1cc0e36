package embedded

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lanternpost/inbox/internal/store/embedded/slots"
	"lanternpost/internal/base/kv"
)

const (
	// packStep is how many pieces move in one commit.
	packStep = 64
	// packRounds allows for what is written or deleted during the first.
	packRounds = 2
)

// erasePieces moves the last pieces into the free slots before them, and cuts off the file's end.
// So the disk gets its space back, and no gap shows the size of what was deleted. Gaps that it cannot fill are blanked.
func (d *database) erasePieces(ctx context.Context) (failure error) {
	p := &d.disk.pieces
	orphans := d.use(func(db *pebble.DB) error { return d.freeOrphans(ctx, db) })
	for round := 0; failure == nil; round++ {
		if d.disk.unsynced {
			failure = cmp.Or(d.disk.need(logFloor), ctx.Err())
			if failure == nil {
				failure = d.use(d.sync)
			}
		}
		limit, end := p.Usage()
		if round == packRounds || limit == end {
			break
		}
		for end > limit && failure == nil {
			failure = d.use(func(db *pebble.DB) (err error) {
				end, err = d.pack(db, limit, end)
				return cmp.Or(err, ctx.Err())
			})
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return cmp.Or(d.use(func(*pebble.DB) error { return fatalUnlessFull(p.Erase()) }), failure, orphans, p.unsurveyed)
}

// move is a piece, those of its slots that it leaves, and their copies.
type move struct {
	owner    pieceRow
	from, to []slots.Slot
}

// pack moves some of the pieces that end in [limit, end) to before limit. It returns the end of those that are left.
func (d *database) pack(db *pebble.DB, limit, end slots.Slot) (slots.Slot, error) {
	p := &d.disk.pieces
	var moves []move
	var failure error
	buffer := make([]byte, kv.PieceBytes)
	err := eachOwner(db, ownerKey(limit), ownerKey(end), func(owner pieceRow) bool {
		owner.rest = bytes.Clone(owner.rest)
		m := move{owner: owner, from: slices.DeleteFunc(slices.Clone(owner.slots), func(slot slots.Slot) bool { return slot < limit })}
		if m.to, failure = p.CopyBefore(limit, m.from, buffer); m.to != nil {
			moves = append(moves, m)
		}
		return m.to != nil && len(moves) < packStep
	})
	if end = limit; len(moves) == packStep {
		end = slices.Max(moves[packStep-1].from)
	}
	p.Sync(p.Writes())
	return end, cmp.Or(d.commitPlacement(db, pebble.Sync, func(plan *placement) (err error) {
		for _, m := range moves {
			err = cmp.Or(err, plan.move(db, m))
		}
		return err
	}), err, asDamage(failure))
}

// move gives up the copies if the piece has been deleted meanwhile.
func (plan *placement) move(db *pebble.DB, m move) error {
	plan.taken = append(plan.taken, m.to...)
	owner, err := getRow(db, m.owner.ownerKey())
	if err != nil || !bytes.Equal(owner, m.owner.encode()) {
		plan.ended = append(plan.ended, m.to...)
		return err
	}
	pointer, err := pointerOf(db, m.owner.rest)
	if err != nil || !slices.Equal(pointer.slots, m.owner.slots) { // it was deleted while its pointer was damaged
		plan.disown(m.owner, slices.Concat(m.owner.slots, m.to))
		return err
	}
	for i, slot := range m.from {
		pointer.slots[slices.Index(pointer.slots, slot)] = m.to[i]
	}
	plan.disown(m.owner, m.from)
	plan.rows = append(plan.rows, pointer.writes(m.owner.rest)...)
	return nil
}

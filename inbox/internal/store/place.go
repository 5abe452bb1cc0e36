package store

import (
	"context"
	"errors"
	"math"
)

// All is past every place.
const All Place = math.MaxInt64

// Earlier formats' cursors leapt to the time in microseconds, so they lie between these. No new message gets one, so a service
// that still has such a cursor can tell by a ref whether it has read the message.
const beforeOldCursors, afterOldCursors Place = 1 << 40, 1 << 52

func (p Place) isOldCursor() bool { return beforeOldCursors <= p && p < afterOldCursors }

// errReconnected means that the database may have been replaced since what a call relies on was seen.
var errReconnected = errors.New("the process has lost sight of the database")

// nextPlace returns a place after all that the shard has issued. Each shard
// has a remainder of its own, so no other can issue it. It also follows what the other shards
// are known to have issued, so that places order the messages of all.
func (t *txn) nextPlace() Place {
	step, own := Place(t.ordinal.Count), Place(t.ordinal.Index)
	least := t.Head + 1
	if t.wasUpgraded() {
		least = max(least, afterOldCursors)
	}
	// A shard that has begun anew beside upgraded ones keeps out of the old cursors.
	if newest := Place(t.elsewhere.Load()); t.ordinal.Count > 1 && !newest.isOldCursor() {
		least = max(least, newest+1)
	}
	t.Head = least + (own+step-least%step)%step
	return t.Head
}

// hasIssued hears of a shard's head.
func (c *common) hasIssued(place Place) {
	for known := c.newest.Load(); known < int64(place) && !c.newest.CompareAndSwap(known, int64(place)); {
		known = c.newest.Load()
	}
}

// issuer returns the shard that a place belongs to.
func (store *Store) issuer(place Place) int { return place.Shard(store.count) }

// Shard returns which of some databases issued a place, from 0.
func (p Place) Shard(count int) int { return int(p % Place(count)) }

func (s *shard) issues(place Place) bool {
	return place%Place(s.ordinal.Count) == Place(s.ordinal.Index)
}

// settlement says that a shard's log is durable up to a place, and will gain no entry there.
type settlement struct {
	through       Place
	reconnections uint64 // before it was found
}

// peekSettlement is settle, if that takes no transaction.
func (s *shard) peekSettlement() (settled settlement, atHand bool) {
	settled.reconnections = s.reconnections.Load()
	atHand = s.peek(func(t *txn) {
		totals, _ := load[laneRecord](t, totalsKey())
		settled.through = totals.Head
	})
	return settled, atHand
}

// settle returns a settlement that covers all that was saved before the call.
func (s *shard) settle(ctx context.Context) (_ settlement, err error) {
	settled, atHand := s.peekSettlement()
	if !atHand {
		settled.through, err = transact(ctx, s.lane, operation{looks: true}, func(t *txn) (Place, error) { return t.Head, nil })
	}
	return settled, err
}

// stillHolds must be asked within the transaction that relies on a settlement. A restore can fill a place that was settled.
func (s *shard) stillHolds(settled settlement) bool {
	return s.reconnections.Load() == settled.reconnections
}

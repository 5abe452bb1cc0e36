package store

import (
	"lanternpost/internal/message"
)

// maxRejoin bounds the number that a stream may go on from after a loss, so that none overflows.
const maxRejoin = 1 << 48

// lost refuses a batch from a source that has been served from another copy of the store, and says what this one has.
func (t *txn) lost(s *stream, batch Batch) Outcome {
	t.LossClaims++
	return Outcome{Saved: batch.After, Refusal: message.ErrLost}
}

// leadsTo reports whether a source may go on from a position, which is held or was skipped to.
func (o openTrail) leadsTo(position message.Position) bool {
	return o.holds(position) || o.holds(skipped(position))
}

// skipped returns what stands in a trail for a lost message that the stream has gone on from. It differs
// from the message's own position, so that a copy which comes again is not taken for saved.
func skipped(position message.Position) message.Position {
	position.Hash[0] ^= 0xff
	return position
}

// growthTo returns how much more the trail will count for once it has count items.
func (o openTrail) growthTo(count uint64) int64 {
	later := trail{Count: count}
	return (int64(count-later.forgotten()) - int64(o.Count-o.forgotten())) * o.itemCost()
}

// skipTo ends a trail of hashes with a later position. Those between match nothing.
func (o openTrail) skipTo(position message.Position) {
	if position.Number-o.Count > remembered {
		o.restart(position.Number - 1)
	}
	for o.Count < position.Number-1 {
		o.add(make([]byte, o.size))
	}
	o.add(new(skipped(position)).Hash[:])
}

package store

import "lanternpost/internal/base/kv"

// peek reads what the last durable commit has left, without a turn, and reports whether the database had
// all of it at hand. The txn has neither the header, the totals nor the time, and nothing of it is written.
func (s *shard) peek(look func(*txn)) (whole bool) {
	db, can := s.db.(kv.Peeker)
	if !can || s.ctx.Err() != nil {
		return false
	}
	db.Peek(func(from kv.Reader) {
		t := newTxn(&snapshot{ctx: s.ctx, from: from}, s.names.Load())
		defer t.recycle()
		look(t)
		whole = t.err == nil
	})
	return whole
}

package store

import (
	"bytes"
	"context"
	"math"
	"sync"

	"lanternpost/internal/base/kv"
	"lanternpost/internal/message"
)

// ticket names a call to a replicated store that would not do the same if it were repeated. The commit that
// acts on it also stores its results under the ticket, where a later leader finds them. The zero ticket stores nothing.
type ticket struct {
	machine     uint8
	run, serial uint64
	again       bool // an earlier attempt may have been committed
}

func (k *ticket) ticketFields(c *codec) {
	c.byte(&k.machine)
	numbers(c, &k.run, &k.serial)
	c.flags(&k.again)
}

// ownTicket is how a call that embeds one is known.
func (k *ticket) ownTicket() *ticket { return k }

func (k *ticket) repeat() { k.again = true }

func (k ticket) row() key { return in(tableTicket).byte(k.machine).number(k.run).number(k.serial) }

// ticketRecord has the result of each of a call's changes, or nil for one that was refused.
type ticketRecord []*Ref

func (r *ticketRecord) fields(c *codec) {
	many(c, (*[]*Ref)(r), func(ref **Ref, c *codec) { optional(c, ref, (*Ref).fields) })
}

// once makes a call's changes in order, but for those that an earlier attempt has made.
func (t *txn) once(k ticket, count int, change func(i int) (Ref, error)) []Result {
	results, made, changed := make([]Result, count), make(ticketRecord, count), false
	if k.again {
		earlier, _ := load[ticketRecord](t, k.row())
		copy(made, earlier)
	}
	for i := range results {
		if result := &results[i]; made[i] != nil {
			result.Ref = *made[i]
		} else if result.Ref, result.Err = change(i); result.Err == nil {
			made[i], changed = &result.Ref, true
		}
	}
	if changed && k.serial != 0 {
		t.save(k.row(), &made)
	}
	return results
}

// onceOnly is once, for one change without a result.
func (t *txn) onceOnly(k ticket, change func() error) error {
	return t.once(k, 1, func(int) (Ref, error) { return Ref{}, change() })[0].Err
}

// updateOnce is update, under a ticket.
func (s *shard) updateOnce(ctx context.Context, k ticket, id message.StreamID, op operation, apply func(*txn, *stream) error) error {
	return s.update(ctx, id, op, func(t *txn, stream *stream) error {
		return t.onceOnly(k, func() error { return apply(t, stream) })
	})
}

// ticketBook issues one process's tickets for one shard.
type ticketBook struct {
	mu     sync.Mutex
	last   ticket
	open   map[uint64]bool // the serials of the calls that have yet to return
	voided uint64          // the shard has no ticket of this machine's before this serial
}

func (b *ticketBook) issue() ticket {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.last.serial++
	b.open[b.last.serial] = true
	return b.last
}

func (b *ticketBook) retire(k ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.open, k.serial)
}

// void has the rows deleted of all the tickets before one, if any more have been retired.
func (b *ticketBook) void(deleteBefore func(ticket) error) error {
	b.mu.Lock()
	oldest, voided := b.last, b.voided
	oldest.serial++
	for serial := range b.open {
		oldest.serial = min(oldest.serial, serial)
	}
	b.mu.Unlock()
	if oldest.serial == voided {
		return nil
	} else if err := deleteBefore(oldest); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.voided = oldest.serial
	return nil
}

// ForgetMachine deletes the tickets of one that has been removed, and so will never sweep again.
func (store *Store) ForgetMachine(ctx context.Context, number int) error {
	return together(store.count, func(i int) error {
		return store.do(ctx, i, &voidCall{oldest: ticket{machine: uint8(number), serial: math.MaxUint64}})
	})
}

// voidTickets deletes the rows of a machine's tickets before one, and all those of its other runs.
func (s *shard) voidTickets(ctx context.Context, oldest ticket) error {
	from, run := oldest.row(), in(tableTicket).byte(oldest.machine).number(oldest.run)
	return s.each(ctx, in(tableTicket).byte(oldest.machine), func(row kv.Pair) (task, error) {
		if bytes.HasPrefix(row.Key, run) && bytes.Compare(row.Key, from) >= 0 {
			return task{}, nil
		}
		return task{apply: func(t *txn) { t.delete(row.Key) }}, nil
	})
}

package inbox

import "sync/atomic"

const (
	// smallPiece is the most bytes that come out of the small budget at once. By
	// default, every connection can stall in such a piece and leave some over.
	smallPiece = 2 << 10
	// frameCost is the memory that a frame takes beside its body.
	frameCost = 64
)

// budget is an amount that connections share. Nobody waits for it.
type budget struct{ left atomic.Int64 }

func (b *budget) give(amount int64) { b.left.Add(amount) }

func (b *budget) take(amount int64) bool {
	if b.left.Add(-amount) < 0 {
		b.give(amount)
		return false
	}
	return true
}

// loan is memory taken from an inbox's budgets.
type loan struct{ small, bulk int64 }

func (l *loan) add(other loan) { l.small, l.bulk = l.small+other.small, l.bulk+other.bulk }

// borrow adds size bytes to a loan, if the inbox has them.
func (in *Inbox) borrow(l *loan, size int) bool {
	from, total := &in.small, &l.small
	if size > smallPiece {
		from, total = &in.bulk, &l.bulk
	}
	if !from.take(int64(size + frameCost)) {
		return false
	}
	*total += int64(size + frameCost)
	return true
}

func (in *Inbox) repay(l *loan) {
	in.small.give(l.small)
	in.bulk.give(l.bulk)
	*l = loan{}
}

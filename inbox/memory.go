package inbox

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// smallPiece is the most bytes that come out of the small budget at once. By
	// default, every connection can stall in such a piece and leave some over.
	smallPiece = 4 << 10
	// frameCost is the memory that a frame takes beside its body.
	frameCost = 64
	// memoryWait is how long a connection pauses for memory before it is refused.
	// Pausing is much cheaper than the handshake that a refusal leads to, but those
	// that hold half a message each could wait for one another for ever.
	memoryWait = 3 * time.Second
)

// memory bounds the bytes in transit. Its halves are apart so that uploads cannot
// crowd out chat.
type memory struct{ small, bulk *semaphore.Weighted }

func newMemory(size int64) memory {
	return memory{semaphore.NewWeighted(size / 2), semaphore.NewWeighted(size / 2)}
}

// loan is memory that a connection holds.
type loan struct{ small, bulk int64 }

func (l *loan) add(other loan) { l.small, l.bulk = l.small+other.small, l.bulk+other.bulk }

// borrow adds size bytes to a loan, if they can be had soon.
func (m memory) borrow(ctx context.Context, l *loan, size int) bool {
	from, total, cost := m.small, &l.small, int64(size+frameCost)
	if size > smallPiece {
		from, total = m.bulk, &l.bulk
	}
	if !from.TryAcquire(cost) {
		ctx, cancel := context.WithTimeout(ctx, memoryWait)
		defer cancel()
		if from.Acquire(ctx, cost) != nil {
			return false
		}
	}
	*total += cost
	return true
}

func (m memory) repay(l *loan) {
	m.small.Release(l.small)
	if l.bulk > 0 {
		m.bulk.Release(l.bulk)
	}
	*l = loan{}
}

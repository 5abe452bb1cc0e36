package relay

import (
	"sync"

	"lanternpost/internal/circuit/flow"
	"lanternpost/internal/transport/cell"
)

const largeCells = 24

type (
	smallBuffer [flow.MaxSegment]byte
	largeBuffer [largeCells * flow.MaxSegment]byte
)

var (
	smallBuffers = sync.Pool{New: func() any { return new(smallBuffer) }}
	largeBuffers = sync.Pool{New: func() any { return new(largeBuffer) }}
)

// copyBuffer is a cell's worth of bytes, or more while there is use and memory for it.
type copyBuffer struct {
	cells *cell.Pool
	small *smallBuffer
	large *largeBuffer
}

func (b *copyBuffer) grow() {
	if b.large == nil && b.cells.Allowance() >= 2*largeCells {
		b.large = largeBuffers.Get().(*largeBuffer)
		b.cells.Book(largeCells)
	}
}

func (b *copyBuffer) release() {
	if b.small != nil {
		smallBuffers.Put(b.small)
		b.small = nil
	}
	if b.large != nil {
		largeBuffers.Put(b.large)
		b.large = nil
		b.cells.Book(-largeCells)
	}
}

// upTo returns at most n bytes.
func (b *copyBuffer) upTo(n int) []byte {
	if b.large != nil {
		return b.large[:min(n, len(b.large))]
	}
	if b.small == nil {
		b.small = smallBuffers.Get().(*smallBuffer)
	}
	return b.small[:min(n, len(b.small))]
}

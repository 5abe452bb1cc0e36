package message

import (
	"context"
	"slices"
)

const (
	// headwayStep is more than heartbeats add up to between two looks.
	headwayStep = 2 << 10
	// freshRestarts is how often a message or reply may start again, and have its bytes count again.
	freshRestarts = 2
)

// Headway tells someone who waits for a receipt or a reply whether the stream is getting any further.
// The zero value is ready for use with one stream.
type Headway struct {
	whole    uint64 // the most receipts and replies that had arrived at any look
	carrier  *connection
	base     uint64 // what its circuit had carried when the next one began
	furthest uint64 // the most bytes of the next one that any connection has carried
	restarts int
}

// Made reports whether a message or a reply has got further since the last call. Handshakes and heartbeats do not count.
func (h *Headway) Made(s *Stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.carrier
	if c == nil || !c.welcomed {
		return false
	}
	carried := c.carried()
	if whole := s.state.Saved.Number + c.lastReply; whole > h.whole {
		*h = Headway{whole: whole, carrier: c, base: carried}
		return true
	}
	if c != h.carrier {
		if h.carrier, h.base, h.restarts = c, carried, h.restarts+1; h.restarts <= freshRestarts {
			h.furthest = 0
		}
	}
	bytes := carried - h.base
	if !s.midFrame { // then only the queue can be on its way, to the exit and then from there
		bytes = min(bytes, 3*uint64(s.queueBytes))
	}
	if bytes < h.furthest+headwayStep {
		return false
	}
	h.furthest = bytes
	return true
}

// TransfersMoved reports whether an upload or a download has got further since the last call, if only within a chunk.
func (s *Stream) TransfersMoved() (moved bool) {
	s.mu.Lock()
	transfers := slices.Clone(s.transfers) // their locks come before this one
	s.mu.Unlock()
	for _, transfer := range transfers {
		moved = transfer.headway.Made(transfer) || moved
	}
	return moved
}

// AwaitMove waits until the stream knows its inbox by another key or place than known does.
func (s *Stream) AwaitMove(ctx context.Context, known State) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.await(ctx, func() bool { return s.state.Inbox != known.Inbox || s.state.Former != known.Former })
}

package message

import (
	"cmp"
	"slices"
)

const (
	// headwayStep is more than heartbeats add up to between two looks.
	headwayStep = 2 << 10
	// freshRestarts is how often a message or reply may start again, and have its bytes count again.
	freshRestarts = 2
)

// Need is what must come next for a stream's user to get further.
type Need uint8

// The needs, from the last to be met to the first.
const (
	NeedsNothing Need = iota
	NeedsReply
	NeedsReceipt
	NeedsWelcome
	NeedsCircuit
	NeedsDirectory
)

// Headway is how far a stream and its transfers have got.
type Headway struct {
	// Steps goes up when a message, a reply or a file has got further, if only by some bytes. Handshakes and heartbeats do not count.
	Steps   uint64
	Need    Need
	Problem error // what stands in the way, if that is known
}

// Headway looks at the stream and its transfers.
func (s *Stream) Headway() Headway {
	s.mu.Lock()
	all := append(slices.Clone(s.transfers), s) // their locks come before this one
	s.mu.Unlock()
	var sum Headway
	for _, part := range all {
		one := part.lookAhead()
		if sum.Steps += one.Steps; one.Need > sum.Need {
			sum.Need, sum.Problem = one.Need, one.Problem
		}
	}
	sum.Steps = s.steps.Add(sum.Steps)
	return sum
}

// lookAhead counts the steps since its last call.
func (s *Stream) lookAhead() (h Headway) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, waiting := s.serving, s.waiting()
	if h.Problem = s.trouble; c != nil && waiting {
		h.Problem = cmp.Or(c.circuit.Problem(), s.trouble)
	}
	if c != nil && c.welcomed {
		if seen := c.see(); s.pace.made(c, seen, c.monitor.meter.count(seen), s.queueBytes) {
			h.Steps++
		}
	}
	switch {
	case s.ctx.Err() != nil || s.sleepy() || !waiting && s.trouble == nil:
	case c == nil && s.listing:
		h.Need = NeedsDirectory
	case c == nil && h.Problem == nil:
		h.Need = NeedsCircuit
	case c == nil || !c.welcomed:
		h.Need = NeedsWelcome
	case c.debt().oldest != nil:
		h.Need = NeedsReceipt
	case s.midFrame || c.lastReply < c.lastWaiting && len(s.replies) == 0:
		h.Need = NeedsReply
	case c.debt().owed || s.trouble != nil:
		h.Need = NeedsWelcome
	}
	return h
}

// pace follows the next message or reply from one connection to another.
type pace struct {
	whole    uint64 // the most receipts and replies that had arrived at any look
	carrier  *connection
	base     uint64 // its meter's count when the next one began
	furthest uint64 // the most bytes of the next one that any connection has carried
	restarts int
}

// made reports whether a message or a reply has got further since the last call. queued is the bytes that have no receipt.
func (p *pace) made(c *connection, seen sight, count uint64, queued int) bool {
	if seen.answers > p.whole {
		*p = pace{whole: seen.answers, carrier: c, base: count}
		return true
	}
	if c != p.carrier {
		if p.carrier, p.base, p.restarts = c, count, p.restarts+1; p.restarts <= freshRestarts {
			p.furthest = 0
		}
	}
	bytes := count - p.base
	if !seen.midFrame { // then only the queue can be on its way, to the exit and then from there
		bytes = min(bytes, 3*uint64(queued))
	}
	if bytes < p.furthest+headwayStep {
		return false
	}
	p.furthest = bytes
	return true
}

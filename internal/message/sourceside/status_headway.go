package sourceside

import "cmp"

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
	Steps uint64
	// Stirs goes up when a connection without trouble has carried some bytes, though they be of a handshake or of no frame yet.
	Stirs   uint64
	Need    Need
	Problem error // what stands in the way, if that is known
}

// Headway looks at the stream and its transfers.
func (s *Stream) Headway() Headway {
	s.mu.Lock()
	all := []*channel{&s.channel}
	for _, t := range s.transfers { // their locks come before this one
		all = append(all, &t.channel)
	}
	s.mu.Unlock()
	var sum Headway
	for _, part := range all {
		one := part.lookAhead()
		sum.Stirs += one.Stirs
		if sum.Steps += one.Steps; one.Need > sum.Need {
			sum.Need, sum.Problem = one.Need, one.Problem
		}
	}
	sum.Steps, sum.Stirs = s.steps.Add(sum.Steps), s.stirs.Add(sum.Stirs)
	return sum
}

// lookAhead counts the steps since its last call.
func (ch *channel) lookAhead() (h Headway) {
	ch.mu.Lock()
	defer ch.mu.Unlock()
	c, load := ch.serving, ch.cargo.load()
	if h.Problem = ch.trouble; c != nil && load.waiting {
		h.Problem = cmp.Or(c.circuit.Problem(), ch.trouble)
	}
	if c != nil && c.welcomed {
		if seen := c.see(); ch.pace.made(c, seen, c.monitor.meter.count(seen), load.bytes) {
			h.Steps++
		}
	}
	if c != nil && ch.trouble == nil && ch.pace.restarts <= freshRestarts && c.stirred() {
		h.Stirs++
	}
	switch {
	case ch.ctx.Err() != nil || ch.sleepy() || !load.waiting && ch.trouble == nil:
	case c == nil && ch.listing:
		h.Need = NeedsDirectory
	case c == nil && h.Problem == nil:
		h.Need = NeedsCircuit
	case c == nil || !c.welcomed:
		h.Need = NeedsWelcome
	case ch.cargo.debt(c).oldest != nil:
		h.Need = NeedsReceipt
	case ch.midFrame || ch.cargo.debt(c).replies:
		h.Need = NeedsReply
	case ch.cargo.debt(c).owed || ch.trouble != nil:
		h.Need = NeedsWelcome
	}
	return h
}

// stirred reports whether the circuit has carried another headwayStep.
func (c *connection) stirred() bool {
	before := c.carriedSteps
	c.carriedSteps = c.circuit.Carried() / headwayStep
	return c.carriedSteps > before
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

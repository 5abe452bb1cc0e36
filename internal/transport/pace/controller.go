package pace

import (
	"math"
	"time"

	"lanternpost/internal/base/clock"
)

const (
	// Packet is the size of a full packet on the wire.
	Packet = 1260
	// Unknown is a Round's Queue when too little was measured.
	Unknown = time.Duration(-1)

	// Chat gives way only to a queue that is this much longer than bulk's target.
	chatQueue = 200 * time.Millisecond
)

// Round is what a line did in about one round trip.
type Round struct {
	Elapsed       time.Duration
	Delivered     int // bytes
	Packets, Lost int
	// Queue is how long packets waited on the way, or Unknown.
	Queue time.Duration
	// RoundTrip is how long a change of rate takes to show.
	RoundTrip time.Duration
	// Flows is how many TCP connections the traffic may count as.
	Flows float64
	// BulkHeld and ChatHeld say that there was more to send than the Controller allowed.
	BulkHeld, ChatHeld bool
}

// Controller finds the rate that a line carries, from what it delivers when it is full.
// Every link has one, and so has each direction of a node.
type Controller struct {
	target    time.Duration
	all, chat estimate
	loss      lossFilter
	standing  standingQueue
}

// Reset starts from a rate, which it may never pass if it is a ceiling, and aims at a queue of target.
func (c *Controller) Reset(rate float64, ceiling bool, target time.Duration) {
	start := estimate{start: rate, ceiling: math.Inf(1), capacity: rate, rate: rate, calm: time.Minute}
	if ceiling {
		start.ceiling = rate
	}
	*c = Controller{target: target, all: start, chat: start}
}

// Rate is what chat and bulk may send together.
func (c *Controller) Rate() float64 { return c.all.rate }

// ChatRate is what chat may send. It is at least Rate, since bulk gives way first.
func (c *Controller) ChatRate() float64 { return max(c.chat.rate, c.all.rate) }

// Update takes a round that has just ended.
func (c *Controller) Update(now clock.Time, r Round) {
	// A slow sender puts up with more, which makes senders' shares converge.
	target := c.target + min(seconds(2*Packet/c.all.capacity), 4*c.target)
	s := signal{Round: r, delivered: float64(r.Delivered) / r.Elapsed.Seconds()}
	if c.standing.observe(now, r.Queue, target, c.all.capacity, s.delivered) {
		c.all.capacity = c.standing.rateBefore
	}
	if c.loss.significant(r.Packets, r.Lost) {
		s.loss = float64(r.Lost) / float64(r.Packets)
	}
	s.excess, s.held = r.Queue-target-chatQueue-c.standing.foreign, r.ChatHeld
	c.chat.update(now, s)

	s.excess, s.held = r.Queue-target-c.standing.allowed(now), r.BulkHeld || r.ChatHeld
	s.competing = c.standing.allowed(now) > 0 && r.Queue > target
	if s.competing && r.Lost > 0 {
		s.loss = float64(r.Lost) / float64(r.Packets)
	}
	c.all.update(now, s)
	c.chat.capacity = max(c.chat.capacity, c.all.capacity)
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

package bridge

import (
	"time"

	"lanternpost/internal/transport/bridge/wire"
	"lanternpost/internal/transport/tunnel"
)

const (
	// slowRate, in bytes a second, is the most at which a bridge is worth showing the network another.
	slowRate = 32_000
	// A queue stands once packets have waited in it for backlogLength, with no gap of backlogGap.
	backlogLength, backlogGap = 4 * time.Second, 2 * time.Second
	// fairLoad is more bytes than a slow bridge carries before it has been timed.
	fairLoad = slowRate * uint64(backlogLength/time.Second)
	// comparisonLife is how long the bridges' rates are believed.
	comparisonLife = 15 * time.Minute
)

// backlog times a connection while a queue stands on it, since only then does its rate show what it can carry.
type backlog struct {
	began, queuedAt time.Time
	delivered       uint64
}

// rate returns bytes a second, once in each backlogLength.
func (b *backlog) rate(report tunnel.Report) (_ float64, timed bool) {
	now := time.Now()
	if b.delivered += report.Delivered; !report.Queued {
		return 0, false
	} else if now.Sub(b.queuedAt) >= backlogGap {
		*b = backlog{began: now}
	}
	if b.queuedAt = now; now.Sub(b.began) < backlogLength {
		return 0, false
	}
	rate := float64(b.delivered) / now.Sub(b.began).Seconds()
	b.began, b.delivered = now, 0
	return rate, true
}

// comparison tells a slow bridge from a slow line, which look the same until a second bridge is timed.
type comparison struct {
	began    time.Time
	rates    map[int]float64 // by way. One that was called has 0, until it is found slow or has carried a fairLoad.
	slowLine bool            // two were about as slow, so no further one is called
}

// better takes the rate of a slow way, and returns the way to use. That is one that was twice as quick, or else the first that is untried.
func (c *comparison) better(way int, rate float64, ways int) int {
	if time.Since(c.began) > comparisonLife {
		*c = comparison{began: time.Now(), rates: map[int]float64{}}
	}
	c.rates[way] = rate
	best, untried := way, way
	for other := ways - 1; other >= 0; other-- {
		switch known, tried := c.rates[other]; {
		case !tried:
			untried = other
		case known > max(2*rate, c.rates[best]):
			best = other
		case other != way && known > rate/2 && known <= 2*rate:
			c.slowLine = true
		}
	}
	if best != way || untried == way || c.slowLine {
		return best
	}
	c.rates[untried] = 0
	return untried
}

// leaveIfSlow calls one other bridge, and changes to it if it greets. A search would show a slow line all of them. It needs mu.
func (s *Socket) leaveIfSlow(c *connection, report tunnel.Report) {
	if c == nil || c.hasRival || s.search != nil {
		return
	}
	if c.carried += report.Delivered; c.carried > fairLoad && s.compared.rates[c.way] == 0 {
		delete(s.compared.rates, c.way) // so it is called again, should a brief failure lead back to the slow one
	}
	if rate, timed := c.backlog.rate(report); timed && rate < slowRate {
		if way := s.compared.better(c.way, rate, len(s.ways)); way != c.way {
			c.hasRival = true
			s.workers.Go(func() { s.replace(c, way) })
		}
	}
}

func (s *Socket) replace(slow *connection, way int) {
	rival, err := connect(slow.ctx, s.ways[way].open, 2*firstTimeout+slow.opening)
	s.mu.Lock()
	wanted := s.conn == slow
	if slow.hasRival = false; wanted && err == nil {
		rival.way = way
		s.adopt(rival, make(chan wire.Datagram, queueLength))
	} else if wanted {
		s.compared.rates[way] = 0 // however quick it once was
	}
	s.mu.Unlock()
	if err == nil && wanted {
		s.moved()
	} else if err == nil {
		_ = rival.stream.Close()
	}
}

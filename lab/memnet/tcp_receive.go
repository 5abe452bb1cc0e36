package memnet

import (
	"syscall"
	"time"
)

const (
	tcpHeaders = 52
	delayedAck = 40 * time.Millisecond
)

type segmentKind uint8

const (
	ordinary segmentKind = iota
	syn
	synAck
	reset
)

// segment is a TCP packet.
type segment struct {
	kind segmentKind
	from *Conn
	data *transmission // nil in a bare acknowledgement
	// The acknowledgement covers all that had arrived at ackedAt, as unlimited SACK would.
	ackedAt time.Duration
	newest  *transmission
	offered int
}

// receiver is the state of the incoming direction. Positions count bytes, and the FIN as one.
type receiver struct {
	read, arrived int
	early         map[int]int // the ends of segments that came out of order, by their starts
	newest        *transmission
	window        int
	offered       int // the peer may send up to here
	unacked       int // segments
	ackAt         time.Duration
}

// transmit sends s, with an acknowledgement.
func (c *Conn) transmit(s segment) {
	c.offered, c.unacked, c.ackAt = c.edge(), 0, never
	s.from, s.ackedAt, s.newest, s.offered = c, c.now(), c.newest, c.offered
	t := c.host.network.newTransit()
	t.segment, t.size = s, tcpHeaders
	if s.data != nil {
		t.size += min(s.data.end, c.written) - s.data.start
	}
	t.launch(c.host, c.far, c.now())
}

// edge is how far the peer could be allowed to send. It never moves back, and
// as in Linux the window opens only as data comes.
func (c *Conn) edge() int {
	window := min(c.window, leastBuffer+2*c.arrived)
	return max(c.offered, min(c.arrived+window, c.read+max(c.window*3/2, leastBuffer)))
}

func (s *segment) deliver() {
	switch c := s.from.peer; {
	case s.kind == syn:
		s.from.far.answerSyn(s.from)
	case s.kind == reset:
		c.fail(syscall.ECONNRESET)
	case c.err != nil:
		c.transmit(segment{kind: reset})
	default:
		if !c.established {
			c.establish()
			c.wakeProgram()
		}
		c.takeAck(s)
		if s.data != nil {
			c.takeData(s.data)
		}
		c.service()
	}
}

func (c *Conn) takeData(t *transmission) {
	if c.closed && min(t.end, c.peer.written) > max(c.arrived, t.start) {
		c.abort()
		return
	}
	t.arrivedAt = c.now()
	if c.newest == nil || t.number > c.newest.number {
		c.newest = t
	}
	c.unacked++
	c.ackAt = min(c.ackAt, c.now()+delayedAck)
	if c.unacked >= 2 || t.start != c.arrived || len(c.early) > 0 {
		c.ackAt = c.now()
	}
	if t.start > c.arrived {
		if c.early == nil {
			c.early = map[int]int{}
		}
		c.early[t.start] = max(c.early[t.start], t.end)
		return
	}
	for c.arrived = max(c.arrived, t.end); c.early[c.arrived] > 0; {
		start := c.arrived
		c.arrived = c.early[start]
		delete(c.early, start)
	}
	c.reader.wake()
}

// owesAck reports whether an acknowledgement is due, or the window has doubled.
func (c *Conn) owesAck() bool {
	promised, possible := c.offered-c.arrived, c.edge()-c.arrived
	return c.now() >= c.ackAt || possible >= 2*promised && possible-promised >= c.mss && promised < leastBuffer
}

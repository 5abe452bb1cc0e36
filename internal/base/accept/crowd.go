package accept

import (
	"net"
	"net/netip"
	"sync"
)

// Crowd bounds a server's connections. When it is full it closes one from a source
// that has many, so a few hosts cannot keep the others out.
type Crowd struct {
	limit int

	mu       sync.Mutex
	open     map[net.Conn]netip.Prefix
	bySource map[netip.Prefix]int
}

// NewCrowd returns one that holds up to limit connections.
func NewCrowd(limit int) *Crowd {
	return &Crowd{limit: limit, open: map[net.Conn]netip.Prefix{}, bySource: map[netip.Prefix]int{}}
}

// Listener adds each of l's connections to the crowd, before it accepts the next. Each needs a call to Leave.
func (c *Crowd) Listener(l net.Listener) net.Listener { return crowdListener{l, c} }

type crowdListener struct {
	net.Listener
	crowd *Crowd
}

func (l crowdListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.crowd.join(conn)
	}
	return conn, err
}

func (c *Crowd) join(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) >= c.limit {
		evicted := c.crowded()
		c.forget(evicted)
		evicted.Close()
	}
	source := Source(conn)
	c.open[conn] = source
	c.bySource[source]++
}

// Leave stops counting a connection. It does not close it.
func (c *Crowd) Leave(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.forget(conn)
}

// crowded returns, of a few connections taken at random, the one whose source has most.
func (c *Crowd) crowded() (worst net.Conn) {
	most, samples := 0, 16
	for conn, source := range c.open {
		if count := c.bySource[source]; count > most {
			worst, most = conn, count
		}
		samples--
		if samples == 0 {
			break
		}
	}
	return worst
}

func (c *Crowd) forget(conn net.Conn) {
	if source, open := c.open[conn]; open {
		delete(c.open, conn)
		c.bySource[source]--
		if c.bySource[source] == 0 {
			delete(c.bySource, source)
		}
	}
}

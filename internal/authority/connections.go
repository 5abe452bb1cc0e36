package authority

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"

	"lanternpost/internal/base/accept"
)

const (
	maxConnections = 12_000
	// spareDescriptors are for the engine's peers and files. It ends the process if it finds none.
	spareDescriptors = 512
)

// connections bounds the HTTP service's. When it is full it closes one from a
// source that has many, so a few hosts cannot keep the other authorities out.
type connections struct {
	limit int

	mu       sync.Mutex
	open     map[net.Conn]netip.Prefix
	bySource map[netip.Prefix]int
}

func newConnections(descriptors int) (*connections, error) {
	if descriptors < spareDescriptors*3/2 {
		return nil, fmt.Errorf("only %d files may be open; raise the limit with ulimit -n or LimitNOFILE", descriptors)
	}
	limit := min(maxConnections, (descriptors-spareDescriptors)/2) // each may be reading the archive
	return &connections{limit: limit, open: map[net.Conn]netip.Prefix{}, bySource: map[netip.Prefix]int{}}, nil
}

// track is an http.Server's ConnState, which hears of a new connection before the next is accepted.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		if len(c.open) >= c.limit {
			evicted := c.crowded()
			c.forget(evicted)
			evicted.Close()
		}
		source := accept.Source(conn)
		c.open[conn] = source
		c.bySource[source]++
	case http.StateClosed:
		c.forget(conn)
	}
}

// crowded returns, of a few connections taken at random, the one whose source has most.
func (c *connections) crowded() (worst net.Conn) {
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

func (c *connections) forget(conn net.Conn) {
	if source, open := c.open[conn]; open {
		delete(c.open, conn)
		c.bySource[source]--
		if c.bySource[source] == 0 {
			delete(c.bySource, source)
		}
	}
}

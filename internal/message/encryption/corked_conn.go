package encryption

import (
	"bytes"
	"net"
	"sync"
)

// changeCipherSpec is a record that TLS 1.3 sends only for the sake of middleboxes.
var changeCipherSpec = []byte{20, 3, 3, 0, 1, 1}

// corkedConn lets a part of a handshake share a write with the data that follows it.
type corkedConn struct {
	net.Conn

	mu     sync.Mutex
	corked bool
	held   []byte
}

// cork makes Write only keep what it is given.
func (c *corkedConn) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = true
}

// uncork returns what Write has kept.
func (c *corkedConn) uncork() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := c.held
	c.corked, c.held = false, nil
	return bytes.TrimPrefix(held, changeCipherSpec)
}

func (c *corkedConn) prefixNextWrite(prefix []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = prefix
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.corked {
		defer c.mu.Unlock()
		c.held = append(c.held, p...)
		return len(p), nil
	}
	joined := p
	if c.held != nil {
		joined, c.held = append(c.held, p...), nil
	}
	c.mu.Unlock()
	if _, err := c.Conn.Write(joined); err != nil {
		return 0, err
	}
	return len(p), nil
}

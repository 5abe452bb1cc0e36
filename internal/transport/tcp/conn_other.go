//go:build !unix

package tcp

type transfers = blockingTransfers

func (c *Conn) init() { c.conn = c.TCPConn }

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) { return c.read(b) }

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (int, error) { return c.write(b) }

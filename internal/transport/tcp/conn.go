package tcp

import (
	"io"
	"net"
)

// Conn reads and writes without telling the runtime of each system call. None of them can
// block, and the runtime's watch over them wakes a mostly idle process more than its traffic does.
// A reset never reads as a clean end, provided that all writes go through the Conn.
type Conn struct {
	*net.TCPConn
	transfers
}

// Wrap takes over a connection.
func Wrap(conn *net.TCPConn) *Conn {
	c := &Conn{TCPConn: conn}
	c.init()
	return c
}

// ReadFrom keeps io.Copy from going around Write.
func (c *Conn) ReadFrom(r io.Reader) (int64, error) { return io.Copy(struct{ io.Writer }{c}, r) }

// WriteTo keeps io.Copy from going around Read.
func (c *Conn) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, struct{ io.Reader }{c}) }
